# The steady state: compaction's cost and tail

## Problem

Runs of 12 s at 30,000/s had about 540 µs per transfer and p99 175 ms. Once compaction ran, they had 100 µs more and p99 230 to 300 ms.
The targets are 410 µs, p99 200 ms and read p99 50 ms. **All three are still missed, and no change here has a gain above the noise in a
whole run.** The gains that we can show are in profiles and counters.

## Evidence

Each run had 40 ledgers, 1 million receipts and 30,000/s for 60 s, as an unprivileged user on 32 virtual cores with IFMA:
`measure -receipts 1000000 -rate 30000 -seconds 60`. We sampled the kernel's counters every 5 s, and profiled the last 12 s of some.

We expected page faults and garbage collection to be most of the cost. They were 15 and 10 µs. **The compaction itself takes 55 to 70 µs**,
not the 42 that four times an idle machine's figure gives. Of 64 µs, fields took 25, zstd 12, the round trip 9, proof removal 8 and reading 3.
Checkpoints took 12 µs and the index 3.

The tail came in waves. All ledgers commit 20 blocks per second, so all reached 256 blocks together. Every 15 s, disk reads rose from 130
to between 370 and 510 MB/s, user time rose by 2.5 cores, and each second's p99 rose from about 195 ms to between 300 and 380 ms.

## Options

Each row is one run, and includes the rows above it on that machine. The later rows of machine 2 also have other changes to block pacing and scheduling.

| Machine | Variant | p99, ms | Read p99, ms | µs | Memory, GiB | Steal, cores |
|---|---|---|---|---|---|---|
| 1 | Before | 299 | 79 | 665 | 17.5 | 2.5 to 5.4 |
| 1 | Retained buffers | 373 | 103 | 651 | 18.5 | 2.9 to 4.4 |
| 1 | `GODEBUG=madvdontneed=0` | 231 | 57 | 630 | 18.6 | 0.9 to 3.4 |
| 2 | Before | 295 | 80 | 630 | 17.6 | 0.1 to 4.2 |
| 2 | Retained buffers, even pacing, preallocation, 4 MiB frames, compactions of 32 MiB | 258 | 61 | 633 | 22.6 | 0.6 to 2.9 |
| 2 | Compactions of 128 MiB, longer blocks from 30% idle time instead of 40% | 365 | 104 | 663 | 22.6 | 1.2 to 3.3 |

The host outweighs the variants: before any compaction, a second's p99 was 160 ms without steal and 200 ms with it. The combination that we kept has not been run.

**Retained buffers (kept).** A compaction read whole segments and allocated its encoder each time. It now reads through a 1 MiB window and
keeps its memory. Page faults fell from 15 to 8 µs, and from between 20,000 and 53,000 per second to under 7,000.

**Even pacing (kept).** Pauses take two thirds of the blocks' time and cover every phase, including the fast codec, which had none. A replica's first
compaction is smaller by a random amount. Disk reads are then level at 230 to 260 MB/s.

**Preallocation (kept) instead of recycling.** With 16 files of 4 MiB and writes of 64 KiB, an append and its sync waited for the disk 3.6 to 3.9 times. After
`fallocate` they waited 3.0 times, and so did an overwrite. Recycling would thus save only the discards, and it endangers a backup's open files.
The write of extent blocks, about 2.5 µs, left the profile.

**`MADV_FREE` (lost).** With retained buffers, page faults took 8 µs with or without it. Its run had the least steal time.

**4 MiB frames on quiet ledgers (reverted).** The archive grew by about 1,860 bytes per transfer instead of 1,912. That cost 4 GiB, whose first
page faults coincided with 20 s of higher p99, and zstd took no less time.

**Compactions of 32 MiB (reverted).** They were to shorten the log. But a compaction also reads up to the end of its window of 64 heights. At
saturation blocks are few and large, and the disk read 700 MB/s for about 420 MB/s of log.

## Bytes and saturation

At the peak a transfer writes 9.3 to 9.5 KB. It keeps 1,912 bytes of archive and 159 of index, 2.07 KB, and its tombstones.

At 85,000/s with 4 million receipts, the variant with compactions of 32 MiB had p99 1.0 to 1.2 s. After 35 s the disk of 23 GiB reached its reserve, with 12.2 GB
of log and 4.8 GB of data files, and the replicas shed orders. None failed. The log's growth had slowed from 420 to 140 MB/s by then, so the run does not show
whether compaction keeps up. An earlier run at 90,000/s on that disk reached our timeout without a result.

That run did not show the [collapse with idle cores](saturation.md#runs-of-30-s) of the machine without IFMA. Until the disk was full, 25 to 27 cores stayed busy,
while the disk wrote 550 to 750 MB/s and read up to 730. Our best explanation is the other machine's disk, whose bandwidth [has fallen before](disk-congestion.md#evidence)
to about 430 MiB/s for up to 15 s. At 9 KB per transfer that carries 50,000/s, and fewer if compaction's reads of 7 KB share the limit. The collapse
ended at 40,000/s or less. This is unconfirmed: it needs the summed write time of `/sys/block/*/stat` in such a run, which was 5 to 21 s per second in ours and 130 in a
slow period. The remedies would be a compressed log, and a compaction that pauses while the disk is congested.

## Long archives

A start lists every archive file. With 100,000 files on a loaded machine, `BenchmarkOpenWithManyArchiveFiles` takes 0.67 s; `fmt.Sscanf` had been a third
of its profile. Time and memory still grow with the file count, because files are never merged. The scrub reads one frame at a time instead of a whole file.

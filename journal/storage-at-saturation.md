# Storage on a saturated machine

## Problem

Two targets were missed partly because of storage. At 300,000 transfers/s, the archive, its index and the snapshots took 6.6 of the busiest leader's 41 core-seconds, at the same priority
as its execution. On one machine, the disk limited the rate at about 7 KB per transfer, and 100,000/s allows 3.5. Memory at the peak was 3.8 GiB above that of `877c948`.

**100,000/s is still missed.** No change here writes fewer bytes in the long run. A saturated machine now postpones a fifth of them.

## Where the bytes go

A build that counted each write ran `measure -receipts 4000000 steady:rate=70000,seconds=40` on 32 cores. These are bytes per transfer over all replicas, from the run that came closest to the rate.
The total is the disk's own counter, over a longer period.

| Part | Bytes | Remark |
|---|---|---|
| Log: blocks | 2,470 | 3,390 before S2 |
| Log: events | 960 | 1,360 before S2 |
| Log: state records, padding and rewritten pages | 55 | A replica syncs about 6 times a second. At 15,000/s on five ledgers, it was 180. |
| Archive | 1,980 | Of the busiest ledger's frames, 85% are keys, IDs, hashes and signatures. |
| Index, with its merges | 240 | 12 postings for each replica set |
| Data files | 870 | About 1,700 before S2: a quarter decisions and registrations, a quarter open steps and outboxes, a quarter receipts, registry and tombstones, a fifth copies of old pages |
| Snapshot files | 65 | |
| Marks, inodes and directories | under 400 | Not counted separately. The file system has no journal. |
| **Total** | **6,700** | 6,670 to 7,040 in six runs |

The log alone has the 3.5 KB that the target allows. Those runs also took 350 to 430 µs per transfer, so 32 cores would not reach it with any disk.

## Where the CPU time goes

Core-seconds of the busiest leader in 8 s, at 300,000/s:

| Part | `db9deb67`, no IFMA | `0c4de036`, IFMA, on another cluster |
|---|---|---|
| Archive: fields and order IDs | 2.5 | 1.65 |
| Archive: verification | 0.8 | 0.6 |
| Archive: Huffman codes and zstd | 1.0 | 0.65 |
| Archive: proof removal, reading the log, writes | 0.8 | 0.3 |
| Snapshots | 1.1 | 1.2 |
| Index | 1.0 | 1.0 |
| S2 for the log, which a busy machine skips | 0.3 | 1.2 |
| Reads of cold files, during execution | 0.6 | 0.4 |
| The whole replica | 41 | 31 |

## Changes

**Deferral on a shared machine.** This was [removed again](where-the-time-goes.md#the-deferral-was-a-regression), because it slowed the peak at full size. A dedicated machine already left a peak in the log. A shared one now does too, and a congested disk also causes it. Each variant alternated three times with the one before it, at 70,000/s for 40 s:

| Variant | p99, ms | µs | Written, KB | Archive written during the load, KB |
|---|---|---|---|---|
| Before | 5,308; 1,540; 1,311 | 426; 365; 367 | 7.0; 7.0; 6.8 | 1.75; 1.84; 1.67 |
| Below 15% idle time, with the next two changes | 2,032; 2,261; 1,229 | 366; 367; 362 | 6.9; 6.9; 6.8 | 1.82; 1.23; 1.92 |
| The same, on another machine | 999; 9,437; 1,311 | 377; 416; 352 | 6.7; 7.0; 6.7 | 1.98; 1.31; 1.20 |
| **Below 30% idle time** | 737; 2,458; 688 | 340; 363; 334 | 5.8; 5.8; 5.8 | 0.69; 0.65; 0.66 |

The first threshold gained nothing, because the pacing of blocks keeps a fifth of a saturated machine idle. Both runs of the second pair in the last two rows had much steal time.

**The CPU time and the bytes that the last row lacks are postponed, not saved.** They are spent after the run, together with a read of the log. With 79 GB free, the limit allows an estimated
three minutes at this rate. On 8 cores, a backlog of 35 s at 24,000/s was encoded within 10 s at 8,000/s.

**Yielding to the partitions.** The encoder, the index and the writers of data files wait while a partition of a block has no thread, as the signature checks did. The encoder asks every 512 records.
**Its gain is not shown.** By the profile, the partitions get 5.9 of 8 cores instead of 5.1, which would be 7% of the execute stage's time. We ran the encoder without pauses beside `BenchmarkEngine` and two background tasks,
on 8 cores of a loaded machine. In µs per input, the two least disturbed rounds had 1.7 and 2.2 without the encoder, 1.9 and 2.2 with it, and 2.1 and 1.7 with its yields. Five other rounds had 2.4 to 9.7, and favoured the yields four times.
The encoder's own rate fell by a quarter to two thirds. A snapshot that waits also keeps its pages captured for longer.

**Memory.** On ten ledgers, a quiet replica's heap goal was about 37 MiB above that of `877c948`, and its heap profile had 35 MiB in the encoder. The blocks of issuances go to the text column, so four buffers had grown
to a whole frame or twice that, and the collector's headroom doubled them. One of them is gone, and the others are freed once frames have mostly transfers again. In the first two rows of the table above, the peak was
36.0, 37.8 and 38.5 GiB before, and 34.9, 35.6 and 33.0 after. A long deferral also frees the recent blocks, which would have left memory before their turn.
That was not measured alone. None of the changes was compared at the peak of 30,000/s, so these buffers are the likely cause of the 3.8 GiB, and not a proven one.

**Merging the index in batches.** `BenchmarkMerge` took 30.9, 33.9 and 33.4 ns per posting, and takes 22.7, 22.8 and 23.5. That is 0.7% of the busiest leader's CPU time. Separate loops for decoding, selection and encoding
gained nothing until the heads were also kept sorted.

## Rejected

The first three rows were measured on 115 MB of the busiest of five ledgers, and the others are estimates.

| Option | Why not |
|---|---|
| S2 frames while CPU time is short | We expected a third of the time. With their verification they take 1.8 ns per byte against the codec's 2.7, and keep 1.85 times the bytes. |
| Frames without Huffman codes and zstd | 22% less time for 23% more bytes, permanently |
| Log segments as the archive | The same 1.85 times. A deferral has its gain, and recovers the space later. |
| Pruning a deferred log without encoding it | It helps only with a small retention size, which is how benchmarks run. |
| A thread with `SCHED_IDLE` for the encoder | It keeps one of the runtime's processors while it has no core, and each garbage collection must wait for it. |
| One copied byte for three changed ones in increments | 100 bytes per transfer, for a start that reads four times the state instead of three |
| Events that refer to their block in the log | At most 450 bytes, and the order IDs would be hashed once more. |
| Profile-guided optimization | It gave [nothing on whole networks](speed.md) twice, and was not repeated. |

# The bytes and CPU time of the log and its compaction

## Problem

Over all replicas, a transfer wrote 6.5 KB of log. Compaction read all of it back, took 55 to 70 µs, and kept 2.1 KB with the index.
The disk of the machine without IFMA sustains about 330 MiB/s of writes. The goals were 20 µs for compaction and index, 5.5 KB written for log and archive,
no reading back, and 1.8 KB kept. **Only the reading is gone. The other three goals are missed.**

## Result

`measure -receipts 2000000 -rate 30000 -seconds 56 steady`, 40 ledgers, 32 cores without IFMA, unprivileged. `8bf4adc` alternated with the first four changes
below and no others. Bytes and µs are per transfer. Disk counters and `perf` cover seconds 34 to 54, and the last three rows the whole run.

| | Before | After |
|---|---|---|
| Read from the disk, KB | 8.63; 8.71; 8.64 | 0.57; 0.57; 0.60 |
| Written to the disk, with checkpoints, KB | 11.00; 10.93; 10.92 | 9.32; 9.28; 9.32 |
| Archive kept, without 0.17 of index, KB | 1.97; 1.95; 1.99 | 1.97; 1.96; 1.97 |
| Compaction, µs | 73.5; 66.4; 69.8 | 50.2; 48.0; 44.7 |
| Compression of the log, µs | 0 | 9.6; 10.8; 9.6 |
| All CPU time, µs | 591; 539; 521 | 579; 546; 527 |
| p99, ms | 184; 188; 182 | 188; 184; 180 |
| Memory, GiB | 18.6; 18.5; 18.5 | 22.0; 21.8; 21.8 |

The old version had compacted only about 60% of the run when it ended, and the new one all of it. That favors the old total by about 25 µs. Index and owner keys take 6 to 10 µs in both.

## Changes

**S2 for blocks and events.** On the logs of 10 ledgers it stores 704 of 1,067 bytes, for 1.9 µs in each replica set. That time precedes the vote, and p99 did not change.
It explains the written bytes above. Delivery proofs are about a third of what remains at the peak, and do not compress.

**Compaction from memory.** The store keeps references to the blocks and events until their window of 64 heights is encoded. Encoding each block at its commit
would need no such memory, but it must keep every proof until the next delivery from that sender, and replicas would no longer store equal compact blocks.
The file keeps a temporary name until the log can drop its segments, so a crash has the same outcomes as before. This explains the read bytes and the memory.

**A cheaper codec.** Medians of the runs above, in µs:

| Part | Before | After | Change |
|---|---|---|---|
| Entropy coding | 12.5 | 4.3 | Plain text that repeats in its context costs one bit. Huffman codes replace zstd. |
| Order IDs | 10.4 | 4.7 | They are hashed from the encoded bytes, without parsing and without the transit digest. |
| Verification | 11.7 | 7.0 | Copies of a fixed size, into the input's own memory. It is still a whole decoding. |
| Fields | 17.8 | 16.7 | Tags instead of comparisons. It now includes the only copy of the block. |
| Proof removal | 8.8 | 7.8 | No copies. Half of it is the hashes of the continuity check. |

We expected the fields to become three times cheaper, from the instructions that we removed. They wait for memory instead. In one process, on the logs
of 10 ledgers, the codec's best time fell from 6.7 to 3.8 µs per replica set, and its output grew from 358 to 367 bytes. Value tables of 14 and 13 bits
instead of 16 gave 378 and 392 bytes, and no gain above the noise. The S2 frames for a shortage of CPU time are removed: they would now save less, and kept 1.55 times the bytes permanently.

**Yielding to a congested disk.** The archive is a fifth of the writes, and can wait for 30 s. Most of that costs no space, since the log keeps 15 s anyway. The runs above
show no slow period, so its gain is not measured.

**Pauses between frames.** A frame of 2 MiB took 14.9 and 9.1 ms of CPU time without pauses, 16.0 and 9.3 ms with pauses of 0.1 ms, and 19.0 and 10.4 ms with pauses
of 100 ms, on a loaded machine with 8 cores. Long pauses now fall between frames. This came after the runs above.

**Listing the archive.** With 100,000 files, `BenchmarkOpenWithManyArchiveFiles` took 0.57, 0.55 and 0.55 s, and 0.30, 0.29 and 0.30 s after we removed formatting from it.
It is still linear. Merging files would write the archive twice, and a backup would copy it twice. Files now grow four times sooner instead.

## Lookups and overload

`measure -ledgers 2 -receipts 50000 steady:rate=1000,seconds=36 lookups steady:rate=4000,seconds=82 lookups` compares 36,500 transfers with 369,000.
These are median milliseconds on 8 shared cores. The load average rose from about 5 to 40 during the third run.

| Run | Start | History | Order status | Feed page |
|---|---|---|---|---|
| 1 | 176, 281 | 1.9, 2.9 | 23.2, 20.1 | 2.3, 1.6 |
| 2 | 139, 150 | 2.8, 3.0 | 20.7, 20.2 | 1.5, 1.8 |
| 3 | 173, 433 | 2.8, 4.2 | 20.0, 25.0 | 1.2, 3.3 |

**Only the second run keeps every ratio within 1.5.** An archive of this size is listed in under a millisecond, so the listing does not explain the slower starts.
We did not separate the machine's load from the larger state and replay.

With 4 ledgers on one core and 2.6 times their capacity (`-devnet-cpus 7 -rate 9000 -seconds 30`, one run of about 80 s), 1.28 KB per transfer was encoded at the end, and
1.11 KB of log remained. That is between the whole archives of 2 and 10 ledgers, about 0.96 and 1.47 KB, so compaction seems to keep up. It is not shown on 32 cores.

## Considered and not built

These figures are estimates.

- **One form for the log and the archive** would write about 2.5 KB. But a record would depend on all earlier ones of its frame, so old damage could lose the last vote,
  and the proofs would stay permanently: 3.4 KB at the peak.
- **No events in the log** saves 0.6 KB. Every snapshot would then wait for the archive volume, and a replay would have to store events.
- **No fingerprints under rules version 2** saves 0.16 KB. The simulator's check of derived index keys reads them.
- **Writes of 512 bytes** instead of pages save at most 0.37 KB. ext4 zeroes the rest of a new block with a further request.
- **No owner signature in the Export to a destination** would save 0.2 KB of the archive, most of what is missing to 1.8 KB. Release `b3ceb6e` could not verify such evidence.
- **Checking continuity during execution**, which has the hash, saves 3.6 µs. It must also be stored, for a compaction after a restart.

## Rules version 4: what is left in the log

These are the shares of the log's bytes at 14,000/s on ten ledgers, with what other codecs would store:

| | Busiest ledger | Sixth ledger |
|---|---|---|
| Blocks | 65.4% | 69.8% |
| Events | 29.3% | 24.6% |
| Fingerprints | 5.1% | 4.8% |
| Blocks and events with zstd, for five times the CPU time of S2 | 89.5% | 90.8% |
| Both as one input of S2's better level, for 2.3 times | 82.3% | 83.1% |

**The fingerprints are gone** from blocks of rules version 4. The simulator now gets the keys from the call that appends a commit. Earlier blocks keep them, because a snapshot's digest covers those of its last block.

**The events stay.** Without them a transfer would write a sixth less. But a snapshot could then be published only once a synced archive file has its events, and a quiet ledger may never complete that file's window of 64 blocks.
So they would need a second place, which backups, repairs and transfers would all have to read.

**That would not reach 100,000/s on this disk either.** At 75,000/s offered, a transfer wrote 7.4 KB: 3.6 of log, 2.0 of archive and over 1.2 of snapshots. In five of six runs the disk fell to about 320 MiB/s, which carries 45,000/s.
100,000/s allows 3.3 KB, which the archive and the snapshots of four replicas fill without any log.

# Independent check of object storage

A model that wrote none of the code read the design, listed the promises of [the manual](../docs/object-storage.md), and ran real processes against them.
The runs used SeaweedFS on loopback or `file://`, 2 to 4 ledgers, a `retention_size` of 1 MiB and histories of up to 3,300 blocks, on an overloaded machine. No time here is a benchmark.

## Bugs

| Bug | Cause | Result |
|---|---|---|
| A wiped replica served the blocks of a forked copy of the network, and was ready. Replacing all four disks in turn would have lost the true blocks. | It compared a root with its own chain only if it had the root's last block, which a wiped replica never copies. | Fixed. The root keeps the last header below each gap, and each use compares it with the next block's parent. `TestWipedReplicaUsesNoBlockOfAForkedCopy` |
| After an old directory or backup was restored, the disk grew without limit. `replica rebuild` passed that on to the other replicas. | The old log's last segments end inside a window whose rest is only in the bucket, so they were never compacted or removed. As the lowest local blocks, they kept every later index run. | Fixed. They are removed once their objects have been read. `TestOldLogSegmentsLeaveTheDiskOnceTheBucketHasThem` |
| `replica restore --snapshot-only` refused an old backup if the replica's snapshot was damaged. | It took the blocks in the bucket for pruned. | Fixed. `TestSnapshotOfAnOldBackupContinuesWithTheBlocksOfTheBucket` |
| During an outage, the proof of an old saved order got HTTP 400 `invalid_request`. | The SDK took an unknown outcome for a wrong request. | Fixed: it is `unavailable`. `TestFailingBucketStopsNoOrderAndLosesNothing` |
| A file that a copy of the network uploads at the same time as the original is read as the original's. | Both have the same keys, and a root does not name its files. | Open. `TestFileOfAForkedCopyIsNotRead` is an expected failure. |

For the first bug, the alternative was to adopt a root only after the copy from peers has reached it. That uploads nothing until then, so a long gap fills the disk, and one that the peers have pruned stops uploads for good.
The price of the chosen fix: until the gap is closed, the replica can add its own files to the forked prefix and return a forked block that a query names. It is not ready in that time.

For the open one, a table would need a writer's ID that changes when a directory is copied, and the root a list of those IDs by height.

## Promises that held

| Promise | Check |
|---|---|
| Nothing is pruned or wrong under faults, with old disks and across a retirement | `promisecheck -retention-size 1MiB -archive-url file://...` twice: with random faults, `-old-disks` and `-compaction` (43,586 calls), and with `-double-spend` (51,113 calls). No violation. |
| Nothing is lost while the server fails | Under load, 5% of requests got an error, 7.5% were cut off within 4 ms, 2.5% of writes were acknowledged and dropped, and 0.6% of reads got a false 404. Eight kills, two of them with a lost disk. No answer was wrong, and the objects had no gap. |
| No vote waits for the bucket | With 403, 404 or 3 s on every request, transfers took 45 to 151 ms from the CLI. `show` waits 1 s for the optional warrant number. |
| Old queries fail visibly | With the server stopped, an outcome is `PENDING`, and a history or feed names the ledger as unavailable. The manual said only `UNAVAILABLE`, and now says this. |
| The metric shows an outage | `tessera_bucket_unavailable` was 1 with 403 and 404. It stays 0 for a slow server. |
| Key changes | Four changes, two of one replica, and then each disk wiped: no object was rejected or copied again. |
| Recovery | An old directory, `rebuild` of two, four restored from one backup and adopted, and four lost snapshots replayed from the bucket. |
| A changed URL | A mistyped URL on all four and back, and the manual's way back to local history with damaged objects in the prefix. |
| An existing archive moves | A network of `877c948` with baskets and open orders, upgraded with `archive_url`, loaded, and two replicas wiped. A pruned network still says pruned for what it had lost, and keeps the rest. |
| The codec loses nothing | Each of 35,561 stored blocks, counted per replica, matched its header's events and contents, and survived another encode and decode. They had merges, splits, baskets, accounts, locks, rejections, evidence, and 101 frames of `877c948`. |

## Not checked

- A full disk during an outage. The manual's row for it follows from the code.
- Memory and start time with a long history, and the alert rules in Prometheus. Both were only read.
- Blocks with a retirement, a key change or a manifest were not among the blocks of the codec's check. The encoder compares each frame with its input in any case.
- `promisecheck -double-spend -seed 9 -seconds 60` with random faults hung when the lie began, while the liar was paused and ledger 0 cut off. The load generator waited in `drainSchedule`,
  and the schedule never ended the pause. The cause is not established. The run above used a schedule with one kill instead.

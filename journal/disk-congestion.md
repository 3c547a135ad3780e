# The tail at the peak: steal time and a congested disk

## Problem

On the 32-core machine without IFMA, the peak (20 million receipts, 30,000/s, 120 s) had p99 2,064, 754 and 844 ms, and read p99
1,311, 229 and 223 ms, with half of the cores idle. We suspected the discards of deleted files. That was mostly wrong.

## Evidence

We aligned each second's latency with `/proc/diskstats`, `/proc/stat` and a probe that synced 4 KiB every 20 ms. The disk is a
virtio device with one queue, under ext4 with `discard` and no journal. Slow seconds were of two kinds. Both come from the host,
and our code amplified both.

**Steal time.** In the first run (p99 852 ms) the host took 6.7 cores on average. A second's p99 was 211 ms without steal, about
275 ms at 3 cores and about 600 ms at 10. The pacer took slow commits for a CPU shortage; [pacing.md](pacing.md) has that fix.

**The disk's bandwidth falls for 2 to 15 s at a time**, without steal and at no fixed phase of our snapshots. Alone, the disk
takes over 2 GB/s. We cannot see the cause on the host. These are single seconds of one run, which discarded little:

| Second | Written, MiB | Discarded, MiB | Summed write time, s | Flushes | p99, ms |
|---|---|---|---|---|---|
| 55 | 770 | 119 | 4 | 2,295 | 141 |
| 57 | 430 | 98 | 134 | 101 | 606 |
| 60 | 459 | 103 | 130 | 121 | 655 |
| 12, the worst | 106 | 4 | 149 | 38 | 1,589 |

The peak wrote about 490 MiB/s, and about 230 in seconds without a large snapshot. So the log alone usually fits, but it queued
behind snapshots. A run of 10 s with 2 million receipts writes few snapshots, which is why it looked fine.

## Options

Each row includes the pacer's fix. Runs last 120 s unless marked. **The host decides how many slow periods a run meets**, so these
few runs give the direction of a gain, not its size.

| Change | p99, ms | Read p99, ms | Written, MiB/s | Peak disk, GiB |
|---|---|---|---|---|
| The pacer's fix alone | 154 (75 s, no slow period); 885 | 42; 332 | 483; 498 | 15.1; 15.7 |
| Recycled files (lost) | 463 (75 s); 655; 1,008 | 150; 246; 365 | 469; 482; 493 | 21.0; 21.1; 21.4 |
| Fewer snapshots (reverted) | 328 | 109 | 452 | 18.0 |
| Fewer snapshots, and pauses | 150; 176; 213 | 37; 56; 74 | 460; 447; 451 | 18.0; 18.3; 18.4 |
| **Pauses** | 332; 541; 193 | 123; 176; 69 | not measured | 16.1; 16.7; 16.3 |

**Fewer snapshots** are in `experiments/snapshot-interval`. The interval is the state's size, up to 96 MiB of log, and only the
largest state needs that limit to restart in 10 s. We tried 1.5 times the size, up to 256 MiB less a fifth of the size. We
predicted 70 MiB/s less and got 40.

Adopting it was a mistake. State transfer needs two peers with the same latest snapshot. We reasoned that two of three peers
always run the same release, and forgot that one may be down. In a test of a rolling upgrade, the two running peers had snapshots
at heights 617 and 228, the lagging third replica stayed at height 0, and the ledger halted. So the interval can change only with
a replicated version. The change also took a run at 100,000/s to 21.5 GiB of disk.

**Pauses.** The server times its syncs. A sync that exceeds the baseline by over 5 ms pauses the snapshot write for ten times the
excess, up to 1 s. The write then resumes at its normal rate. On a quiet disk the busiest leader's pauses were 0.1 to 0.5 s per
snapshot. There are three limits:

- The baseline rises within about a minute, so a disk that is always slow causes no pauses.
- Nothing pauses while less than a quarter of CPU time is idle, because a sync then also waits for a core.
- One snapshot pauses for at most 15 s. A restart just then replays that much more log.

One 60 s run with both changes and a follower's restart met a long slow period. The busiest leader used all 15 s on one snapshot; p99 was 360 ms
and read p99 129 ms. The follower was ready after 7.1 s. A restart at the worst moment after a full pause was not measured.

**Recycled files** are in `experiments/file-recycling`. Pruned segments and large snapshots are renamed and overwritten; the salt
invalidates stale records, and a shared lock protects a file that a backup or a peer still reads. In isolation it wins clearly.
Eight threads wrote and synced 512 KiB at a time into files of 32 MiB:

| Old files | Highest rate per second, MiB | Each second's longest sync at 800 MiB/s, ms |
|---|---|---|
| Deleted | 400 to 2,000 | 10 to 116 |
| Overwritten | 2,100 to 3,200 | 1 to 11 |

In the system it cut discards from about 455 to 95 MiB/s, and the median second's read p99 from 36 and 40 ms to 30, 36 and 32 ms.
But it did not remove the slow periods, it had no gain above the noise at 100,000/s, and the spare files take 5.5 GiB.

## What remains

Two of three runs with pauses alone miss 250 ms. In both, most slow seconds were the first 8 to 11, and two of them exceeded 1 s.
We did not sample the disk in those runs. Two earlier runs began with a slow period of the disk, so the set-up's writes may cause
one. The next step is the longer snapshot interval behind a replicated version.

A read waits for the commit of the replica's last vote, and so for a quorum's syncs. While the disk is slow even for the log
alone, reads miss 50 ms. Not tried: compressing the log, which would save 40% of its bytes but precede every vote.

## Rules version 4: a longer pause did not help

With the new commit protocol, a normal second at the peak has a p99 of 235 to 270 ms. Almost every run also has one slow period of about 7 s, in which a write takes 2 to 3 ms
instead of 0.3, and the disk takes about 290 MiB/s. That period alone decides the run's p99. An instrumented build counted these writes:

| Log | Archive | Checkpoints | Archive index | Syncs of the log | Syncs of the high-water mark |
|---|---|---|---|---|---|
| 172 MB/s | 66 MB/s | 32 MB/s | 12 MB/s | 2,900/s | 2,900/s |

Of the log's 156 MB/s of payload, requests are 30, messages 73, and the proofs of 77,000 deliveries per second about 53.

We guessed that the pauses were too short. At a mean sync of 8 ms, a replica pauses for 30 ms after each sync, and its next sync is 55 ms later. The trial paused for 1 s whenever
the mean delay of the last eight syncs exceeded 4 ms. It also halved the SDK's linger. Three alternating runs at full size:

| | Unchanged | Trial |
|---|---|---|
| p99, ms | 303; 496; 483 | 786; 348; 549 |
| p50, ms | 154; 156; 162 | 186; 160; 164 |
| The worst 2 s: start, s | 22; 0; 8 | 4; 24; 2 |
| The worst 2 s: mean sync, ms | 6.1; 9.1; 8.3 | 7.9; 5.1; 6.7 |
| The worst 2 s: written MiB/s | 283; 314; 309 | 313; 266; 269 |
| Mean transit to the source, ms | 14; 15; 17 | 19; 14; 15 |

The guess was wrong, and both changes are only in `experiments/longer-disk-pause`. The trial wrote less in two of its worst periods, but its syncs still took 5 to 7 ms, so background writes are not most of the queue. The linger is not what
makes the transit to the source long either: that is the leader, which leaves small frames unread until its next block. In four of the six runs the worst period was within 10 s of the issuance of the 20 million receipts.

Each vote waits for two syncs in sequence, the log's and then [the mark's](bugs/b088-erased-last-sync.md), and a sale passes four blocks. They cannot run at once: a mark that is ahead of the log
after a power loss would look like an old disk on all four replicas. What is left is to make fewer syncs, and to let the next block proceed during them.

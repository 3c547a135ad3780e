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

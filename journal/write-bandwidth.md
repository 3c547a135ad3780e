# Why p99 grew within a run: the disk's write bandwidth

## Problem

At full size, p99 rose from 217 ms to 2 s within a run while a third of the cores were idle, and rates that held for 15 s collapsed
([saturation.md](saturation.md)). The candidates were the disk, compaction's reads, cold files, checkpoint work on the event loop, and false
suspicions of the leader. `measure -timeline` was written to tell them apart.

## Evidence

Six alternating runs of 50 s at 60,000/s, with 6 million receipts, by an unprivileged user on 32 cores without IFMA:

| Version | p99, ms | p99 of normal seconds | Slow period, s | µs | Written, KB |
|---|---|---|---|---|---|
| With compaction | 1,819; 1,507; 1,114 | 310 to 530 | 9; 8; 6 | 401; 384; 382 | 8.4 |
| Without it | 6,488; 1,163; 2,490 | 250 to 380 | 35; 6; 13 | 382; 361; 369 | 7.3 |

Every run had one slow period, which began between seconds 15 and 37. These are rows of 4 s from one run without compaction:

| Second | Saved/s | p99, ms | Idle cores | Written, MiB/s | ms per write | Busiest loop, % | In syncs, % |
|---|---|---|---|---|---|---|---|
| 13 | 61,000 | 299 | 8.9 | 431 | 0.3 | 47 | 1.6 |
| 22 | 55,000 | 934 | 11 | 314 | 11 | 89 | 56 |
| 26 | 50,000 | 1,720 | 13 | 347 | 24 | 87 | 70 |
| 35 | 81,000 | 3,604 | 5.9 | 529 | 0.4 | 73 | 2.2 |
| 43 | 61,000 | 315 | 8.6 | 433 | 0.2 | 50 | 1.4 |

The disk at times accepts only 300 to 400 MiB/s. We cannot see why on the host. A sync of the log is three requests in sequence (the data,
the inode and a flush), and each then waits in the queue of all 160 replicas.

I expected compaction's 400 MiB/s of reads to be the cause. That was wrong: the slow periods come without them. Cold files and checkpoints do not
explain it either, because the loop returns to about its earlier load. The busiest ledger had no suspicion in any run. One run had a view change in another ledger.

So a rate holds on this machine only if the log alone fits in about 300 MiB/s, and everything else waits during a slow period.

## Checkpoints

One checkpoint of the busiest of five ledgers, at 5 s intervals and the full size's ratio of receipts to 80,000/s, wrote these compressed bytes:

| Changed receipts | Copies of old pages | Timers | Decisions | Registry | Tombstones |
|---|---|---|---|---|---|
| 9% | 25% | 21% | 19% | 9% | 6% |

Timers and decisions live for 30 s, and a hot receipt moves every 7 s. My earlier claim that an increment's cost hardly depends on its interval was wrong.

| Option | Result |
|---|---|
| Copy one old byte for four changed ones, not two | Not built. It saves an eighth, but a start and a rebuild read five times the state. |
| Separate files for short-lived tables, which then pay for no copies | Not built. It saves at most a fifth, and needs a second chain of files. |
| An interval of the state's size, up to 128 MiB of blocks | The busiest ledger wrote a checkpoint every 20 s at the peak, and replays 5 s of it per second. The worst restart would come close to 10 s. |
| **The same, up to 64 MiB** | Chosen. |

On five ledgers with 1 million receipts, the data files grew by 1.2 KB per transfer before, which is a lower bound of their writes. Afterwards
0.92 KB were written to them. That is one run each, at 4,000 and 3,000/s, and it includes the ledger's smaller decisions: the interval was not timed alone.
With 128 MiB, checkpoints took 1.4% of the CPU time at the peak and page faults 0.8%, so neither was tuned. The tables already had huge pages without root.

A write now pauses for a congested disk for up to 15 s instead of 5, and down to 15% idle time instead of 25%. The old threshold was the
idle ratio of a normal second at 60,000/s, so the pauses were unreliable where they mattered.

## What remains

With the compressed log, six runs of 40 s at 85,000/s with 8 million receipts wrote 6.5 to 6.8 KB per transfer, or 500 to 600 MiB/s. Normal seconds had a
p99 of 550 to 780 ms, except in the first run on the new machine. **Only two runs stayed under 1 s**; the other four met a slow period of at least 8 s.

Those periods still wrote 350 to 430 MiB/s. Compaction yields to a congested disk too, but did so only above 25% idle time, and they had 20 to 34%.
It now uses 15% as well. The log alone needs an estimated 300 MiB/s at that rate, so there is no margin for a longer slow period.

Three alternating pairs of 28 s at 80,000/s had a p99 of 4,194, 1,180 and 1,024 ms with 25%, and 885, 1,049 and 745 ms with 15%. CPU time was 391, 340 and 329 µs
against 328, 333 and 322. The second group had less steal time and met no slow period, so this shows only that the change costs nothing. Its gain is unmeasured.

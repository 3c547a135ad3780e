# The fixed cost of a block, and the busiest ledger

## Problem

At the peak, over half of a transfer's CPU time goes to blocks and deliveries, whatever they hold. The goals were 150 µs of fixed cost at
p99 200 ms, 150,000/s on 32 cores without root, and 300,000/s with the busiest ledger on its own machines. **All three were missed.**

Unless stated otherwise, a figure is **one run** of 9 to 14 s by an unprivileged user, with 40 ledgers and 2 to 5 million receipts, on 32
virtual cores with IFMA. Saved rates include the drain. Steal time moved between 0 and 9 cores within minutes, and outweighs most
differences below. `experiments/block-cost` has the designs that were not adopted.

## Profile

µs per transfer, from `perf record -a -g`. The third column also has the longer timer slack, and the last one the session priority.

| Part | Before, 30,000/s | Before, saturated at 55,000/s | Batched reads, 30,000/s | With the short confirmed path, 85,000/s |
|---|---|---|---|---|
| Go scheduler and its monitor thread | 69 | 26 | 31 | 10 |
| Sockets between replicas | 81 | 31 | 56 | 20 |
| Log write and sync | 39 | 10 | 28 | 9 |
| Delivery checks | 34 | 13 | 33 | 12 |
| Consensus, commit, event loop, channel and event hashing | 77 | 31 | 75 | 38 |
| gRPC server | 26 | 8 | 27 | 7 |
| **Mostly fixed** | **326** | **119** | **250** | **96** |
| Execution, decoding, owner signatures | 156 | 143 | 143 | 100 |
| Load generator | 63 | 45 | 68 | 35 |
| Page faults of a young process, auditors, snapshots, other | 88 | 79 | 70 | 54 |
| **Total** | **633** | **386** | **531** | **285** |
| Blocks; deliveries per second | 691; 15,420 | 298; 10,071 | 783; 16,437 | 584; 18,922 |

A transfer waits for three blocks, so its p99 is about 2.6 intervals plus three commits, and 200 ms needs an interval near 50 ms. That is
800 blocks and 17,000 deliveries per second. 150 µs would leave 5.6 ms per block, where [the roofline](roofline.md) has 3.6 ms for 21
deliveries with warm caches, and we measure 9.6 ms. No row is large enough to close that gap alone.

## Fewer wake-ups

30,000/s, with the interval fixed at 50 ms. Each of the last four rows adds one change to the second. Steal was not recorded.

| Design | p50, p99 ms | Read p99 | µs | Loop rounds per second |
|---|---|---|---|---|
| Every frame wakes the replica | 104, 186 | 45 | 621 | 35,335 |
| **Batched reads** | 105, 174 | 32 | 544 | 21,553 |
| Timer slack of 20 ms for the monitor thread, 1 ms for the loop | 101, 170 | 31 | 531 | 21,975 |
| Passive fourth replica | 114, 203 | 47 | 576 | 20,815 |
| All ledgers propose on a common tick | 154, 213 | 59 | 620 | 17,634 |
| Short scheduler slices for busy replicas | 120, 195 | 46 | 624 | 20,967 |

**Batched reads** won. More than half of all frames are deliveries to a leader that cannot use them before its next block. It now raises
`SO_RCVLOWAT` on those sockets, so the sender's write wakes nobody, and reads them all just before it proposes. Silent and bulk
connections leave the batch. Gossip and evidence that share a connection with deliveries can reach a leader one interval later.

The passive replica waited 40 ms for the certificate, and then committed without a check, a vote or a sync. We expected it to save 35 µs.
It showed no gain, and each commit waited for the slower of two followers. A leader that also withholds its frames was not built.
The common tick did cut rounds, but all 160 processes then want a core at once, and every hop waits a whole interval.

Rejected on counts: acknowledgements already ride along (4 of 15,420 deliveries per second were bare), and a certificate that rode on the
next proposal would delay reads and outcomes by an interval to save 3 of 39 frames.

Each follower now skips a different quarter of a block's deliveries, as it does with request signatures. The profile puts that at 7 µs at
the peak; it was not timed alone.

## Priority without root

70,000/s offered, before the short confirmed path. These runs ranked replicas by ledger number, which a product cannot do.

| Scheduling | Saved/s | p99, ms | Steal |
|---|---|---|---|
| Default | 55,092; 60,178 | 1,901; 1,114 | unknown; 3.3 |
| Higher nice values for small ledgers | 65,771 | 623 | unknown |
| Short slices for busy ones | 65,574; 54,051 | 680; 1,835 | unknown; 3.5 |
| `SCHED_BATCH` for small ones | 63,887 | 754 | unknown |
| Nine cores reserved for the two busiest | 63,638 | 524 | unknown |

A thread's nice value cannot be lowered again without privileges, so it cannot follow the load. A session's can, between 0 and 19. So we
gave each replica a session whose nice value follows its CPU usage. Saved/s, p99, read p99 and steal, with the short confirmed path:

| Offered/s | Default | Session priority |
|---|---|---|
| 30,000 | 28,888; 393; 129; 8.3 | 29,323; 467; 150; 5.9 |
| 85,000 | 80,311; 393; 100; 0.2 | 82,730; 471; 215; 0.0 |
| 115,000 | 84,733; 3,998; 1,458; 0.1 | 90,966; 1,524; 1,130; 1.1 |

It helps past saturation and lengthens the tail below it, so it was not adopted [at first](saturation.md). Priority cannot reach 150,000/s anyway: at 289 µs,
the 26 cores that were busy carry 91,000/s, and all 32 would carry 111,000/s.

## One replica per machine

Four ledgers ran on 16 machines of 8 cores, with a standalone replica's settings and round trips of at least 2 ms. Two runs of 6 s each at
20,000/s; p99 is the worst of three load generators.

| Tuning, each by itself | p99, ms | Cores of the busiest leader |
|---|---|---|
| Ballast and pacing by `/proc/stat`, nice 0 | 190, 197 | 0.58, 0.53 |
| No ballast | 199, 199 | 0.50, 0.53 |
| Nice -15 | 201, 197 | 0.43, 0.57 |
| Interval fixed at 50 ms | 203, 201 | 0.41, 0.53 |

None has an effect above the noise. All three are now in `internal/replica/sharedmachine`, which only `shared_machine` enables. A standalone
replica under a CPU quota also no longer stretches its interval because of a slow disk or link. Saturation was not compared.
An idle devnet of 160 replicas and two auditors used 0.28 core over 15 s, on 8 cores that other work had overloaded.

With 130,000/s offered, this cluster saved about 95,000/s in the seconds of full load. By the ledgers' shares, that load on the busiest
one corresponds to 150,000 to 170,000/s on 40 ledgers. Its leader committed 9.4 full blocks per second, and its event loop spent:

| Execution | Commit | Proposal | Admission | Other | Off the CPU, mostly waiting for followers |
|---|---|---|---|---|---|
| 426 ms/s | 73 | 47 | 44 | 55 | 355 |

Verifying requests took another 149 ms/s, now on other threads while the loop runs. That change was not timed alone.
Overlapping blocks could at best remove the last column, for 1.55 times the rate or about 250,000/s. It needs a second open transaction and
another view change, and was not built. 300,000/s also needs a fifth less work on the loop.

## A failure on the way

Background admission shifted the timing of the simulated ledger with links of 50 KB/s, and it no longer drained its backlog. It had only just
done so before: the congestion window doubled until a block missed the clock tolerance, and then collapsed. The window now grows linearly after
a slow commit. The backlog takes 67 s and 5 views instead of 107 s and 13.

## Rules version 4: what a shorter interval costs

The goal was a p99 of 150 ms at 30,000/s on 32 cores. **It is missed, and no interval reaches it.** The host drifts too much for whole runs to show a few percent. So all processes switched to a new
random combination of variants every 2 s (`experiments/block-cost/random-variants.patch`), and a linear regression on the logarithms separated their effects. Its other terms were the run, the steal time and the previous period's p50.
The first series has 120 periods from five runs with 3 million receipts; a sixth run, whose p50 was mostly above 450 ms from the start, is left out.

| Fixed interval at 1.3 MB/s of input | Busy cores | p50, ms | p99, ms | Written, MiB/s |
|---|---|---|---|---|
| 56 ms | 16 to 19 | 160 | 255 | 280 |
| 40 ms | 20 to 22 | 135 | 215 | 310 |
| 28 ms | 22 to 25 | 150 | 270 | 360 |
| 20 ms | 25 to 29 | 220 | 440 | 385 |

These are typical periods of the two runs without steal time. A further block costs about 9 ms with its deliveries. From 70% of busy time on, a block's wait for cores and syncs grows faster than the interval falls.
A p99 is about 3.3 intervals, four blocks and 25 ms, so 150 ms needs an interval of 25 ms and blocks of 10 ms. Both the CPU time and the disk requests of a block would have to halve.

Each variant's effect in percent, with its standard error. The second series has 105 periods from five of six runs with 4 million receipts, at intervals from 30 ms on. It lost 8 to 20% of its time to the host, which hides most effects on latency.

| Variant | Series | CPU time | p50 | Decision |
|---|---|---|---|---|
| Scheduler slices of 0.4 ms | 1 | +1.1 (0.9) | +6.6 (2.8) | Rejected |
| Equal priority for all replicas | 1 | -5.0 (0.9) | +16 (2.9) | Rejected |
| At least two threads | 1 | +3.0 (1.0) | +13 (3.0) | Rejected |
| One thread per 0.55 cores, not 0.3 | 2 | -3.0 (1.1) | +14 (6.7) | Rejected |
| No spare thread for a long task | 2 | -3.5 (1.1) | -5 (6.7) | Not adopted: a snapshot step would then delay votes. Without steal time, a replica had that thread for 3% of the time. |
| No stages below 2 MiB | 1 | -1.1 (0.9) | +2.3 (2.9) | No effect |
| Stages from 48 KiB on, with several threads | 2 | +1.8 (1.1) | -2 (6.8) | No effect |
| No window | 2 | +0.7 (1.2) | +13 (7.3) | The window stays. |
| Compaction steps of 96 KiB, not 384 | 1 | +0.4 (1.0) | +3.0 (3.0) | No effect |
| Complete checks below 128 KiB | 1 | +6.2 (0.9) | +10 (2.9) | It led to the change below. |
| Twice the wait for a partial lock | 2 | -1.5 (1.1) | +3 (6.7) | The same |
| Raw system calls for a vote's writes and syncs | 1; 2 | -1.7 (1.0); -0.3 (1.1) | -2.6 (2.9); +3 (6.7) | Rejected, in `inline-syncs.patch`: a disk that hangs would stop the whole process. |
| No sync of the mark, only to measure its cost | 1 | -1.5 (0.9) | -13 (2.9) | Unsafe. It was -6 at 40 ms and more, and -24 below. |

We expected 8% from the raw calls, because one profile of small blocks had 6% in the runtime's monitor thread and 9% in its scheduler. In the next two profiles the monitor had 2%, with and without them.

The last row bounds what fewer syncs can gain. A vote is six disk requests in sequence on ext4 without a journal: data, inode and flush, for the log and then the mark. Every write changes the inode's times, so overwriting in place saves none.
We did not build a follower that delays its sync while the other two certify. It would save a fifth of the requests, and make each block wait for the slower of two.

### Partial checks were mostly off in a large network

On a cluster with 200 ledgers at 100,000/s, a third of the small ledgers' blocks had a partial lock, and many ledgers had none. Complete checks took 13% of their CPU time. There were two causes:

- Queueing on machines that were 60% busy probably made peers look more than 12 ms away. A follower then checked everything unless its machine was 76% busy. That threshold is now 40%.
- The wait for the lock was a sixth of the time since the last commit, which is far less than an interval when commits take most of it. It is now half of the average interval on a busy machine.

`TestBusyReplicasWaitForALatePartialPrepare` fails without either change. The estimated gain is a tenth of those replicas' CPU time. It was not timed alone.

On dedicated machines, the busiest ledger had no partial lock above about 65,000 requests/s, probably because pings queued behind its proposals of 3 MB. The tolerated round trip now grows with the block. That was not timed either.

### The regression between `e810723a` and `cc5b5a37`

Three more alternating pairs at 30,000/s took 855, 651 and 636 µs before, and 687, 675 and 681 after, with up to 21% of steal time. So the difference was 4 to 7% here. **We found two contributors, and cannot say that they are all.**

- **Clearing new memory.** On 8 cores it took 35 and 2,306 of 23,000 samples in one pair, and 2,119 and 6,232 of 49,000 in two more. No other function grew by 1%. The later commit uses 0.8 to 2.2 GiB more, and this virtual machine
  is slow to provide a page for the first time. Most faults came from the archive's encoder and from the attestation's read of the first window, which have both been replaced. We did not find what holds the additional memory.
- **The pacer.** The machine ran at the idle ratio from which the old rule lengthened intervals steeply. In the last pair, the busiest ledger made 15 to 21 blocks per second instead of 20 to 27, so they were larger and took longer. [The new rule](pacing.md#one-rule) has no such threshold.

The window and the stages cost nothing measurable, as the table shows. Reads are still slower than at `877c948`: a read waits for the commit of the last executed block, and no longer of the last voted one.
It could skip that wait if no uncommitted block has written its records. That was not built.

# Stages beside the event loop

## Problem

The busiest ledger did everything for a block on one thread, and its leader used 1.3 of 8 cores on a cluster. The plan was to move the check, the log and socket writes
off that loop, with one block in progress, and to move execution later.

## Method

All runs used 6 virtual cores for every process, load generator included. Other work loaded the host, so **its speed drifted by 50% within minutes**, with or without
steal time. Variants therefore alternated, and only neighbouring runs compare. Replicas of ledger 0 ran without `shared_machine` and with 4 threads, unless a table says otherwise.
Figures are over 4 to 10 s of a run. All answers were checked, and no operation failed. The binaries have the rules of version 3.

- **One ledger:** the standard trace with every receipt on ledger 0, offered at 80,000/s. Blocks are full (3,072 requests, 615 KB), so this finds the highest rate.
- **Two ledgers:** the standard trace at 30,000/s offered, with ledger 0's leader alone on 2 cores. This has deliveries, and blocks of about 300 KB.

## Where the loop's time went

CPU profiles of the leader's loop, one each, in µs per request. "After" is from a slower period of the host, so compare its shares.

| | Two ledgers, before | One ledger, before | One ledger, after |
|---|---|---|---|
| Execution, with the event tree, batches and header | 14.0 (68%) | 8.9 (67%) | on its stage |
| Check of its own proposal | 2.6 (13%) | under 0.2 | on its stage |
| Commit: watches, pool, log append, reads | 1.3 (6%) | 2.1 (16%) | 2.5 (47%) |
| Admission after verification | 1.0 (5%) | 1.4 (10%) | 1.6 (30%) |
| Proposal, client batches, sockets, the rest | 1.7 (8%) | 0.9 (7%) | 1.2 (23%) |
| Total | 20.6 | 13.3 | 5.3 |

The profile contradicted the plan:

- **Execution was two thirds.** Check and log together could gain little.
- The sync of a large block already ran beside its execution. Large batches of requests were already verified in the background, and the archive and responses were encoded there.
- The output work (event tree, batches, header) already ran in parallel tasks, and took about 2% of the loop. It stays in the execute task and has no stage of its own.

A full block took 59 ms (medians of one run): 11 from the proposal to the lock, 33 of execution, 7 until the certificate, and 7 until the next proposal.
With one block in progress, moving work to another thread shortens none of that. Only overlap does.

## Each step

Busy time of the event loop in µs per request, waits included; three runs.

| After | Two ledgers, leader | One ledger, leader | One ledger, follower | One ledger, requests/s |
|---|---|---|---|---|
| nothing | 25.8; 26.0; 25.3 | 17.0; 14.2; 10.6 | 13.7; 11.3; 8.6 | 50,565; 60,252; 75,883 |
| log stage | 25.1; 23.9; 31.5 | 15.9; 11.7; 12.2 | 13.1; 9.8; 9.7 | 53,075; 71,607; 69,770 |
| check stage | 21.6; 21.8; 24.0 | 16.0; 11.9; 13.9 | 11.5; 8.7; 9.9 | 53,042; 70,255; 62,285 |
| execute stage | 10.2; 9.0; 13.2 | 4.8; 3.7; 3.8 | 1.0; 0.9; 0.9 | 57,647; 73,453; 71,858 |
| the same, with that stage's time | 22.3; 21.6; 23.4 | 16.0; 12.2; 12.7 | 12.0; 9.6; 10.1 | |

The last row is the honest one, because the loop defers most events during an execution. **On loopback with a fast disk, the gain in rate is within the drift:**
+14%, +22% and -5%. Multiplied by the follower's CPU time per request, which follows the host's speed, the rates give +3%, +2% and +12%. The log and check stages
alone show no gain in rate there. With 2 cores of steal time, four pairs gave +1%, +21%, +38% and +16%.

The overlap pays when a block waits for something. One ledger at 50,000/s offered, in requests/s:

| | Before | Log stage | All stages |
|---|---|---|---|
| Replicas 20 ms apart (round trip) | 24,991; 27,187; 27,223 | | 33,983; 36,521; 40,185 |
| 40 ms per sync | 34,099; 34,008; 33,955 | 36,329; 37,997; 37,896 | 36,904; 39,031; 38,500 |
| The same: leader's loop, µs per request | 26.4; 26.1; 25.7 | 19.0; 16.7; 15.9 | 6.2; 5.2; 5.5 |

In the first row, each new run had less steal time than the old one before it (0.6, 0.3 and 0.1 cores against 1.2, 1.0 and 0.3). The second old and the first new run
had the closest CPU costs, and differ by 25%. The log stage gains on a slow disk, probably because the leader admits the next block's requests during the sync.

**Socket writes.** Frames above 16 KiB already had their own goroutines. With 24 ledgers and small blocks, the others took 0.50, 0.80 and 0.70 ms of the leader's loop per block, a fifth of its
CPU time. Leaving all but the first four of a burst to those goroutines made that 0.40, 0.25 and 0.35 ms. These are 5 to 16 profile samples each, and the rate was not measured.
Small consensus frames stay inline, because a block waits for each.

**Costs**, before and after all steps, with `shared_machine` and 2 threads:

| | Before | After |
|---|---|---|
| Two ledgers at 30,000/s offered: p50, ms | 176; 156; 182 | 152; 123; 147 |
| Its p99 | 377; 397; 369 | 455; 266; 365 |
| Its replicas' cores | 3.24; 3.12; 3.15 | 3.08; 3.03; 3.09 |
| Four ledgers at 100/s: p50, mean and range of 8 runs | 165 (154 to 188) | 171 (166 to 178) |
| Its replicas' cores | 0.72 (0.60 to 0.88) | 0.72 (0.55 to 0.86) |
| Four ledgers at 8/s: p50 | 244; 242; 250 | 248; 258; 242 |
| Its replicas' cores | 0.30; 0.29; 0.28 | 0.29; 0.26; 0.27 |

A small block starts no task, which a test checks. The 2 to 3% in the quiet p50 are within its range, but the new binary was the slower one in 9 of 11 pairs.
That comparison also included the new tracing of phases. Without that difference, 8 more pairs gave a mean p50 of 244 ms before and 243 after, and 0.47 and 0.49 cores.
Those runs ranged from 162 to 438 ms, so they cannot exclude 3% either. Six pairs with `tessera-chaos` replicas gave 449 and 455 ms.

## Choices

| Option | Result |
|---|---|
| Check and log only, as planned | The first three rows above |
| Execute on the loop before the lock, as for small blocks | Not built. It hides the round trip, but the sync can then start only after the execution. |
| **Execute on a stage, and defer every event that could read the tables** | Chosen. It needs no change in the rules or the queries, and a new handler is deferred by default. |
| Lock the tables at each read | Not built. The first read would stop the loop, and with it the lock and the sync. |
| Start the execution inside the consensus step | Not built. Deliveries, reads and snapshots would wait for it, and starve on a follower that is always one block behind. It starts at the end of `Advance`. |
| Append the commit on the log stage | Not built. It is 6% of the remaining loop, and every reader of the store expects a commit at once. |

A large block is now executed before any of its signatures is checked. An invalid one therefore costs each replica a second execution, as it already did for a small block on followers.

The loop waits for any task after 100 ms. Without that, a leader with a stalled disk would answer pings, and be replaced by the view timeout instead of the silence monitor.

## What went wrong

- The first model of the log stage in the simulator blocked the process from the task's start. The replica took that for a pause, did not count it as its own work, and
  suspected an honest leader on slow disks. The simulator now delays the task instead.
- **A follower answered the leader's ping while it was still checking**, so the leader took a 3 MB proposal for lost and sent it again, ahead of the lock. A backlog scenario
  found it. The leader now waits 200 ms after such a reply.
- The idle sync ran one second after the last commit even if the next block had just been synced. With slow syncs it delayed that block's certificate. The log stage now postpones it.

## Checks

On the rules of version 4, 4,000 honest and 2,000 dishonest new seeds with stages passed, and 1,000 ordinary ones of each kind. Two runs of `tessera-chaos run` with two ledgers at
12,000/s and 20 faults in all had no violation; the second could not check the isolation of faults. Without the deferral of client entries, `TestConcurrentStageSeeds` reports races.

## What limits the rate now

The leader's execution and its loop take turns, and together fill about 90% of the time. About 17% of a full block's period lies between its certificate and the next
proposal. A third of the remaining loop is lookups and deletions in the maps by order ID. A window can thus gain only about 10% on loopback, where the next gains are
partitioned execution, and reads and admission that do not need the whole tables. Over longer links, the vote's round trip is still exposed, which the window removes.

For the window, a `logBatch` already takes any number of blocks for one sync and one mark, but the Core never has more than one. The Core also commits nothing while a stage
is busy, and the store has one writer. Both must change, as must the 100 ms limit. `experiments/window-model` has the safety rules.

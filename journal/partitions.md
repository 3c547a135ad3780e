# Execution in partitions

## Problem

The busiest of 40 ledgers gets about 1.33 inputs per transfer of the network. On a cluster of 8-core machines it saturated at 107,000 transfers/s,
where its one execution thread took 6.2 µs per network transfer and was busy for two thirds of the time. 300,000/s needed at least three times that speed,
without any cost for the small blocks of the other ledgers.

## Options

| Option | For | Against |
|---|---|---|
| One store per partition (prototype only: 3.6 times as fast, no extra CPU time) | Each record is written once. | The releases' receipts need a migration, during which a resumed scan can miss a moved one. Eight times the cold files. Small blocks cost 80% more. |
| One table with an index and a free list per partition (not built) | No migration | Undo, shrinking, spilling and restoring all depend on one free list. Slots must be allocated concurrently and deterministically. |
| [Optimistic execution](parallel-execution.md) of all steps | No routing | Accepting and validating every step was serial: a quarter less time for twice the CPU time. |
| **Write buffers on the unchanged tables** (built) | No format, scan, checkpoint or file changes, and small blocks run the old code. A step is easy to discard. | Each write is handled twice, on different cores. |

The design is in [architecture.md](../docs/architecture.md#partitions). Two choices matter most:

- **The table detects what leaves a partition; the rules do not predict it.** A predicate per rule would be a second form of that rule, and a wrong one a race. Rules for terms
  were added at the same time, and needed no change.
- **Only success may overtake.** An `Export` can follow, in one block, the `SettleNotice` of the basket that produced its input. Finding that dependency in advance needs the basket's
  reservation. So a step that refuses is discarded, and runs again in its original position.

## Measurements

`BenchmarkPartitions` replays the busiest ledger's blocks without pauses, and has no cold files. It ran on 8 virtual cores of an otherwise idle machine. Each cell has three runs, in µs per input.

    go test ./internal/replica/ledger -run '^$' -bench Partitions/standard -benchtime 1x -ledgers 8 -receipts 2000000 -round-size 8000 -rounds 216

Its blocks have 15,600 inputs. The host was slower in the first and third run.

| Threads | Elapsed | CPU time |
|---|---|---|
| No partitions | 4.56, 2.70, 4.56 | 4.6, 2.7, 4.6 |
| 1 | 5.14, 3.44, 4.98 | 5.2, 3.5, 5.0 |
| 2 | 2.97, 2.01, 3.07 | 5.5, 3.7, 5.8 |
| 4 | 1.84, 1.26, 1.80 | 6.0, 4.1, 6.0 |
| 6 | 1.75, 1.17, 1.43 | 6.7, 4.9, 6.1 |
| 8 | 1.83, 0.99, 1.24 | 6.9, 5.1, 6.5 |

Eight threads are 2.5 to 3.7 times as fast, for 41 to 86% more CPU time.

In three earlier runs the turn of 8 threads followed the serial one. This kernel packs an idle process's threads on few cores and spreads them slowly, so 8 threads took 1.27, 1.19 and 1.19 µs, and
6 threads 1.05, 0.98 and 1.04. The turns now ascend. All but the last of the other workloads are from those runs, so they are shown with 4 threads:

| Workload | Inputs per block | Serial | 4 threads, elapsed | 4 threads, CPU |
|---|---|---|---|---|
| Standard | 1,000 | 2.35, 2.63, 2.36 | 3.36, 3.63, 3.13 | 4.4, 5.1, 4.5 |
| Standard | 5,000 | 3.12, 3.11, 2.78 | 1.82, 1.45, 1.46 | 5.9, 4.5, 4.5 |
| Standard | 15,600 | 2.83, 2.46, 2.48 | 1.29, 1.19, 1.18 | 4.2, 4.0, 4.0 |
| Baskets of 10 | 1,000 | 7.8, 12.4, 10.4 | 4.6, 6.4, 6.1 | 13.8, 19.8, 17.5 |
| Transfers and merges of 10 | 4,400 | 4.2, 4.2, 4.9 | 3.0, 2.7, 3.1 | 7.9, 7.4, 8.6 |
| Merges of 10 issuers, their three transfers and their split | Varying; 475 in the last | 3.0, 4.0, 5.4 | 2.3, 2.4, 3.9 | 6.0, 6.3, 9.1 |

Partitions lose on a block of 1,000 inputs, so they start at 512 KiB, about 4,000 inputs. The threshold is a rule, because it changes the order of steps.

Blocks below it should cost what they did. `BenchmarkWorkload` took 13.6, 12.9 and 13.0 µs per transfer before, and 13.9, 14.8 and 14.6 after, in alternating runs. Four processes side by side then gave
16.9 and 17.2 before, and 17.1 and 17.2 after. Their profiles showed one real cost, the changed bit below. With its prefetch they gave 14.7 and 15.1 before, and 14.4 and 15.0 after.

On a cluster, with the first two changes below and a window of blocks, 300,000 transfers/s kept the execute stage 65% busy. Execution took about 2.2 cores, half of the replica's CPU time.

## Each change

Shares are those of the profile that led to the change. Where no gain is given, it was not measured alone.

| Change | Evidence | Gain |
|---|---|---|
| Eight partitions for single transfers | | 2.44 to 1.48 µs per input, on a loaded machine with pauses between blocks |
| Eight validated partitions for all other orders | They were 3.7% of the inputs. | The serial phase fell from 0.17 to 0.005 µs per input. Validation takes 0.035. |
| One cold read per arrival, and none per departure | Cold files took 16% of the serial execution, and the merge would have repeated each read on one thread. | |
| Set a slot's changed bit at the write, and clear it at a rollback | The commit's pass over the undo log was serial. | 0.03 µs of serial time per input. The bit then missed the cache, until it was prefetched with the slot. |
| Hash the block's contents beside the execution, and build the event tree in subtrees | 3% and 2% of the serial execution; later the tree was 8% of the stage's thread. | |
| Start each write buffer's index small, and prefetch its bucket | Its lookups took 0.38 µs per input. | 0.22 µs, of which half is validation |
| Sixteen partitions for single transfers | On the cluster they ran 4.3 at a time: eight equal tasks take two rounds on five to seven free cores. | 6 threads now beat 4, by 5 to 21%. |
| Prefetch a cold block only after a slow read | 4% of the execution was for blocks in the page cache. | |
| Raise the limit of the tombstones with the deletions of cold ones | Each checkpoint moved the hot receipts' tombstones to files, and lookups in those took 10% of the execution. | In a test, at most 8 of 40 checkpoints freeze instead of all. On a slower cluster, with the previous change, the lookups took 4%. |
| Emit outputs in the order of the inputs | The archive's encoder refers to nearby records. | Frames have 35.2% of their input's size instead of 36.1%; serial execution gives 35.1%. One run each. |

## What went wrong

- **A data race was on the main branch for ten minutes.** The merge of decisions prefetched a table that another task was growing. The test with `-race` had found it, but its result was read too late.
- **Partitions could starve the serial phase.** Each could exceed its share of the budget by one step, after which an earlier read was deferred in every block. A step that exceeds the share is now discarded, and the shares add up to three quarters.
- **The first benchmark was wrong.** It generated the next round between two blocks. The kernel then kept the threads on two or three cores, and 8 threads gained only 1.5 times.
- **Wrong guess:** more buckets per buffered write would make lookups predictable. The cost was cache misses, so it grew.
- **Wrong guess:** buffering would cost 10% more CPU time. It costs 10 to 35% on one thread, and 41 to 86% on eight.

## What remains

Of the 0.99 µs on eight threads, the partitions take 0.59, the merge 0.25 and validation 0.04. Routing, copying undo logs, timers and the serial phase take 0.12 together.
The merge has one task per table, so the receipts bound it. The execution's CPU time is what limits 500,000 transfers/s: about a fifth of it is
the merge, and a further tenth the buffers. Separate stores would save that, at the price above. Running a block's messages and requests in one round would halve the waits for the slowest thread. On machines with much steal time, those waits
and the thread's own lack of CPU were a third of the stage's time. Issuances are serial. The single round [was built later](execute-stage.md).

## Tests

- `TestPartitionsMatchModel` checks that the kept steps have read what they would in series, with spilled and cold records, and that digests and checkpoints do not depend on the threads.
- Five planted bugs are caught. Ignoring a partition's own buffered decisions is not: a repeated order is then rejected, and so discarded.
- With partitions forced on every block, 1,500 honest, 1,500 dishonest, 600 retirement and 400 terms seeds of the simulator passed, as did the upgrade from release `877c948`.
  So did 60,000 seeds of `ledgersim`, of which half use partitions.
- The scripts, forced likewise, differ only in the order of independent steps, except for one. There a liar's `Export` precedes its `SettleNotice`, and is accepted as if it had followed it.

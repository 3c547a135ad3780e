# The execute stage of the busiest ledger

## Problem

At 300,000 transfers/s on 8-core machines, the busiest ledger's execute stage took 46 ms per block of 22,000 inputs. Its thread computed for three quarters of that, and waited for its workers
in the rest. A machine whose host took a third of its time [lost more than its share](cluster-rate.md#after-the-work-on-cost). The aim was a third less time per block. **We reached 20 to 25%.**

## Method

`BenchmarkEngine` replays that ledger's blocks through the real engine and workers, with channels, event trees, checkpoints and cold files. It has no sockets, signatures or archive.

    go test ./internal/replica/ledger -run '^$' -bench 'Engine$' -benchtime 1x -receipts 12000000 -round-size 17000 -rounds 320 -recording FILE

The ledger then has 3.2 million receipts and 0.8 million tombstones, against 5 and 9.6 million on the cluster after ten minutes. Its blocks have 20,158 inputs, and cause 58,000 table writes.

It ran on 8 virtual cores of a loaded host, where the same binary took 21 to 51 ms per block. So the variants ran at the same time and took turns of 16 blocks, and only the figures of one
such run compare. Even there, two processes can differ by 5%. Temporary timers gave the phases.

## Where the time went

Milliseconds per block. The first column is from a run on a quiet host. The other two are one run in turns, on a loaded one.

| Part | Before, quiet | Before | After |
|---|---|---|---|
| Partitions | 9.0 in two rounds, for 57 of work | 15.3 | 13.0 |
| Validation | 0.8 in two rounds | 1.0 | In the partitions |
| Merge | 5.7 in two rounds, for 22 of work | 8.1 | 5.7 |
| Routing, serial inputs, timers | 2.6 | 2.5 | 1.6 |
| Event tree, batch digests, outbox | 2.6 | 3.2 | 2.7 |
| Total | 20.7 | 30.1 | 23.0 |

The block took 92 ms of CPU time before and 84 after, so the limit on eight free cores fell from 11.5 to 10.5 ms. Each round ends with its slowest task. On the loaded host,
the longest partition took 3 to 4 times the mean, probably because its core was taken away. Nothing can replace such a thread: it still reads the tables that the merge would change.

## Each change

Elapsed and CPU time per input, against the variant before it. Each is one run, except the last.

| Change | Elapsed | CPU time |
|---|---|---|
| Pass on events and messages in two tasks | +3% | 0% |
| One round for messages and requests. Each partition validates as it ends. With the previous row: | -15% | -4% |
| 32 key ranges instead of 16 | -6% | +2% |
| Prefetch the merge's buckets and slots for writing, and its buffered writes for reading | -6% | -5% |
| Route by one byte per input, list events as they are emitted, build outbox records in the hashing tasks, prefetch pruned decisions | -6% | -2% |
| Locate messages without a list, and give each chain of a write buffer a filter | -4% | -3% |
| Prefetch one bucket per key instead of two (four runs) | -3 to -8% | -1 to -4% |

The first gained nothing alone, because the task of the receipts was as long. It lets the later gains in that task count.

The single round changes a rule: an order can now overtake a message that a partition has discarded, or a `Tick`, `Probe`, `ProbeReply` or `Forget`. As before, only a step that succeeds overtakes.
Messages and requests keep separate budgets, so that another ledger cannot starve a ledger's clients. The number of discarded inputs did not change.

## All changes

**The whole is less than the product of its parts**, so those figures are optimistic. Nanoseconds per input, before and after:

| Condition | Elapsed | CPU time |
|---|---|---|
| The loaded host | 1,492 to 1,142; 1,698 to 1,361 | 4,561 to 4,175; 4,671 to 4,429 |
| Also a process that takes each core for 2 to 10 ms, 30% of the time | 2,342 to 1,872; 1,997 to 1,595 | 4,606 to 4,307; 4,706 to 4,450 |
| Three competing goroutines | 1,694 to 1,375 | |
| The loaded host, with a checkpoint open during 30 of 80 blocks, as the benchmark now has | 2,096 to 1,569; 1,621 to 1,266 | 4,242 to 3,785; 3,507 to 3,073 |

The gain is the same with and without the competing process. So the stage is faster on such a machine, but loses as large a share of its speed there as before.

On clusters at an offered 500,000 transfers/s, the stage took 1.60, 1.67, 1.92 and 2.10 µs per input on the four replicas at `0c4de036`, and 1.45, 1.52, 1.52 and 1.68 at `8945dac9`.
The CPU time of partitions and merge stayed at about 5 µs per input. Those runs differ in machines and in other changes.

Serial blocks of 1,200 inputs take the same number of instructions: 117.6 and 117.5 billion for a whole replay. Their CPU time changed by -4 to +17% in ten pairs, with a median of +4%,
and a difference of four profiles each showed no cause. **So a cost of a few percent is not excluded.** Blocks of 11 inputs changed by +11, -8 and -5%.

## What did not help

| Option | Result |
|---|---|
| Prefetch for later inputs between the steps of earlier ones (`experiments/execute-stage/prefetch-pipeline.patch`) | 2 to 4% more CPU time, with stages of 2 to 16 inputs. The merge of the receipts took a quarter longer or more. The benchmark's heap had no huge pages then. |
| Prefetch the partitions' own buffers for writing | No change |
| Windows of 32 inputs | No change |
| 64 key ranges | -8% and +1% |
| Let a worker yield between two tasks, so that the runtime does not preempt it within one | +2%, and +9% with four competing goroutines |
| Apply `ConfirmExport` and `SettleNotice` from their summaries, without decoding | +1% and -3% of CPU time |
| Prefetch frozen tombstones, and allocate a page's patches at once (`experiments/execute-stage/checkpoint-prefetch.patch`) | 0% and +5% of CPU time |

We did not build partitions that write to the tables themselves. Each could reuse the slots that it frees, which changes no format. But the writes are cheap only while their records are in that core's cache,
and the partitions of large orders read all keys meanwhile. They would need rounds of their own, and we estimated a gain of 7%.

## What remains

The partitions take 70% of the CPU time, in a flat profile whose largest part is cache misses. On the cluster, cold tombstones are a tenth of that. The merge lasts as long as the task of the receipts,
which an open checkpoint lengthens. On a loaded host, the eighth task of a round started 0.6 to 3 ms after the first, probably because the runtime wakes its threads one after another.

# The tables, the log and the event loop under a window of blocks

## Problem

With one block in progress, the tables equalled the committed state between two blocks, the log had one lock, and the loop deferred nearly every event during an execution.
A window of eight blocks breaks all three. The loop and the execute stage also took turns, so their sum limited a ledger.

## Choices

| Question | Options | Choice |
|---|---|---|
| A spill changes which slots later records get | Wait for the commit of each block that spills, as the design had it; or revert the spill with its block | Revert it. The outbox for a dead ledger spills in every block, which would close the window for the whole outage. |
| A checkpoint needs exactly the committed state | Capture it at the execution and discard it after a revert; or wait for the commit | Wait. A capture also shrinks slabs and freezes tombstones, and neither has an inverse. It happens once in 5 s. |
| A commit needs values of its own block | Read them through the undo logs; or copy them at the end of the execution | Copy them into a `Summary`. The commit then touches no table, and the stage commits the savepoint later. |
| Answers from executed state | A rule per reader; or one `ReadPoint` that holds any effect until its block commits | The `ReadPoint`. Detection uses it too, because under load it would otherwise see committed tables only once in 5 s. |
| Lookups between blocks | On the loop; or on the stage, ahead of the next block | On the stage. They then cost the loop nothing, and the stage does not wait for the loop's other work. |
| A commit during a sync | Queue it; or append it to a second buffer | The second buffer, since readers expect a commit at once. The sync's marker is appended first, or it would cover an unsynced commit. |
| Damage before the last commit, while locked blocks precede it | Always recover; or locate the locked blocks in each state record | Locate them, for about 12 bytes each. Old damage on all disks thus still needs no quorum. |

The rejected options were not built.

## Gain of each change

Each variant removes one change from the final code. All runs had two ledgers on 8 virtual cores of a host with a load average near 50, and checked every answer.

**With a modelled stage.** Every execution of ledger 0 slept for 80 ms, its replicas were 20 ms apart, and the interval was 20 ms, so the stage set the rate at 5,000 transfers/s.
The table has the idle time between two executions in ms, and the blocks in 6 s; three alternating runs.

| | Follower: median | Its mean | Leader: median | Blocks |
|---|---|---|---|---|
| Final | 0.5; 0.5; 0.4 | 3.7; 3.8; 2.1 | 1.7; 2.1; 1.8 | 66; 66; 69 |
| One savepoint: each execution waits for the last commit | 26.8; 28.2; 25.4 | 28.1; 28.2; 25.2 | 28.9; 30.0; 25.8 | 50; 51; 54 |
| Lookups on the loop | 0.5; 0.4; 0.4 | 3.2; 1.9; 2.0 | 2.3; 2.1; 2.1 | 67; 68; 69 |

The savepoints remove a round trip and a sync per block. The means include the wait at a checkpoint. The thread of the lookups makes no difference to the gap at this load.
A first attempt kept the pacer, which lengthened the interval to 250 ms and hid every gap.

These runs also showed that **lookups on the stage cost a whole block of latency.** The end of an execution opens the leader's window, and it proposed before the results of the lookups had returned.
It now waits for them. All other figures here precede that change. p99 in ms, in the same model:

| | Lookups on the stage | On the loop |
|---|---|---|
| Proposing at once | 1,081; 901; 745; 770; 737; 745; 754 | 680; 647; 655; 655; 664; 672; 655 |
| Waiting for the lookups | 672; 672; 713 | 770; 680; 664 |

**With the real stage,** at 25,000 transfers/s, the runs were too noisy to rank most variants. The host slowed by a third in the last round. p99 in ms during the fault:

| | Replicas 40 ms apart | Leader's syncs 15 ms slower |
|---|---|---|
| Final | 827; 729; 901 | 680; 639; 3,473 |
| One savepoint | 844; 647; 2,720 | |
| Lookups on the loop | 836; 836; 2,982 | |
| The loop waits for each execution | 1,458; 836; 2,654 | |
| A commit waits for a running sync | | 557; 492; not run |

The loop's waiting and its lookups were worse than the final code in every round, the lookups by 1% in the first. **The commit beside a sync shows no gain here,** and lost both pairs.

**On a cluster** at 295,000 transfers/s (8 cores, one run, three followers of the busiest ledger), the execute stage was busy for 76, 76 and 89% of the time, and the loop for 16 to 24%.
Together that is 99 to 105%, so this rate would have been the limit of taking turns. The check stage was busy for 30 to 35%, and the log stage for 15 to 23%.

## What remains between two executions

These are estimates from the profiles and the loop's histogram of that run, for blocks of 30 ms.

| Cause | Share of the stage's time |
|---|---|
| Lookups for requests, watches and reads | 3% |
| The end of a task waits for the loop's current round | 2% |
| A checkpoint: its block's commit, and 10 ms or less of capture, once in 5 s | 1% |

Queueing the next execution on the stage would save the second row, but consensus would have to decide before it knows the last result. It was not built: at 500,000/s the CPU is full first.

## What went wrong

- **A snapshot could be durable while the commits below it were not.** With one block in progress, each vote's sync covered the previous commit. After a power loss of all replicas, one
  skipped to its snapshot and dropped the locked blocks below it, and the ledger halted. Checkpoint faults found it in 2 of 150 seeds, but only once they ran with a deep window.
- **The simulator ran parallel tasks in turn,** so the race detector missed a prefetch of a table that another partition's merge was growing. A real replica under `-race` found it. Those seeds now use goroutines.
- The undo logs and compression buffers of a deep window stayed allocated for ever. All but the first now go to a `sync.Pool`. The saving was not measured.

## Checks

The step faults reached and passed 1,548 of 1,548 cases. `scripts/test_upgrade.sh` passed from 877c948, and so did the restart stage. Its first run failed because the script restarted a killed replica before
its last thread had exited. 2,400 seeds with lost, damaged and old disks under a deep window passed. The simulator catches an answer from an uncommitted block at seed 7 of those with a window, and one from a reverted block at seed 68.

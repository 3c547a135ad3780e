# Statements

## Problem

`holdings --as-of` and `stock` must count each receipt once, take at most 1.5 times as long with ten times the history, and cost the standard workload at most 1% of
CPU time and written bytes. [The manual](../docs/statements.md) has the result. The starting point was the plan in [object storage](object-storage.md#what-statements-need).

## Counting once

Cutting each ledger at the same time is wrong if clocks differ: a receipt settles at A at 100, moves on, and settles at B at 95 by B's clock. At 97 both its first seller and its last buyer hold it.
`TestStatementsWithSkewedClocks` shows that when the keys of early deliveries are removed. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Block times follow received messages | One wrong clock would expire every ledger's orders; see [b057](bugs/b057-one-foreign-clock.md). |
| An effective time in each state, Export and event | It is exact for each receipt, but changes the rules and the archive's codec, and leaves old history wrong. |
| A walk along each receipt's ancestors | It reads other owners' histories for up to two hours before the time. |
| **The latest consistent cut at or below the time** | No rule changes. With equal clocks it costs one index search. It moves whole blocks, so a skewed clock also delays unrelated orders. |

A block that has received a message from its own future gets two index keys, for the time cells that cover that interval. Cells have seven sizes, so seven keys find all blocks across a time.
The client repeats the query with the lowered times until none changes.

A source has no event for a settlement, and an event would add about 33 bytes to each transfer. So a replay reads every block while one of its exports is open, and looks for the `SettleNotice`.
What is still open at the cut goes to the destination as a list of order IDs.

## Retirements

The first version listed nothing of a retired ledger, and had three wrong answers. It called a statement complete while a retirement was interrupted before its first reclaim. It did the same
for a time between a declaration and a retirement that stranded nothing. And it counted a void copy besides its replacement once that copy had moved.

| Option for the retired ledger's part | Why not, or why |
|---|---|
| Ask its replicas or read its bucket | It may be destroyed, and counts as dishonest. |
| Replay the issuers' registries | An Export has no owner's key, so this needs registry checkpoints, which double the bytes, and a new index. |
| **Go back from the later reclaims** | The reclaim names the owner and the old ID, and the issuer's index has the last order that named that ID. It misses what moved on after the time, so the ledger is still named as missing. |

A stranded share counts from the issuer's registration and not from the issuer's receipt of the Export. The latter would leave no gap, but would give the receipt to the buyer before the settlement.
No block records the end of a retirement. So a replica scans its registry once after all seals, and remembers that it is clean. A ledger is also named if a remaining one has applied its messages after the time.
That leaves one unnamed case: metal that a ledger had issued and held itself, between its declaration as faulty and a retirement that stranded nothing.

Only a receipt with a retired ledger in its label can be void. A checkpoint therefore keeps the label's ledgers of unendorsed receipts, and a replay follows their endorsements. The client asks the issuer about those few:
its registry if the state is unchanged, and otherwise the order's outcome. The first version read the current view of every receipt.

## Checkpoints

The plan derived checkpoints from archived events. That decodes every frame once more, which we estimated at 4% of the CPU time. A replica scans its tables instead, 4,096 slots between two blocks.
The scan spans blocks, and a replay from its first height corrects it, because a state never replaces a later version. Replicas have different checkpoints and give the same bytes.

The first interval after a start is a random fraction of the others, because a replica that restarts more often would otherwise take none. A checkpoint has the hash of its last header, since a bucket outlasts a return to old disks.

A checkpoint takes 38 bytes per receipt. The plan's interval of ten times the state would add 10% to the history. We first kept it below 1% of the history, with 24 KiB of blocks per receipt. The limit is on written
bytes, which are over three times as many, so the interval is now 6 KiB. That adds 1.7% to the bucket of two ledgers. A ledger with 32 MiB of blocks per second keeps 24 KiB, and scans 1,024 slots per step.
The machine's idle time could not serve as that signal, because a dedicated replica does not sample it.

**Cost.** `measure -ledgers 10 -receipts 100000 steady:rate=10000,seconds=45` ran on 8 cores, alternating with a build that has neither checkpoints nor the new index keys.

| Per transfer | Without | With | Means |
|---|---|---|---|
| CPU, µs | 456; 461; 467 | 452; 462; 476 | +0.4% |
| Written bytes | 7,180; 7,221; 7,344 | 7,372; 7,302; 7,216 | +0.7% |
| Bytes of checkpoint files | | 35; 25; 32 | 0.4% of the written ones |
| Memory of all processes, GiB | 5.17; 5.14; 5.14 | 5.19; 5.28; 5.10 | +0.8% |
| p99, ms | 246; 252; 213 | 213; 496; 221 | |

These differences are within the noise. The files and a profile are more exact: checkpoints and index keys were 0.44 s of 137 s of CPU time in 24 replicas, or 0.3%. We did not find the cause of the one p99 of 496 ms.
At 300,000 transfers/s the busiest ledger has the long interval, which we estimate at under 0.2% of its CPU time and bytes, but did not measure.

## Time against history

[Performance](../docs/performance.md#statements) has the command and the final figures. The experiment waits at seven points of the load until no order is open, and compares the statements of those times with its own replay of the trace.
All were equal. Each figure below is the median of those seven, for 140,000 receipts. These binaries were `c4d7dd25` with the steps below, because the bucket's table names changed meanwhile.
The runs with 400,000 receipts used `27452233`.

| Step | Largest owner, s | | Ratio | Median owner's ratio |
|---|---|---|---|---|
| | 0.7 million transfers | 7 million | | |
| Interval of 6 KiB | 3.0; 3.4 | not run | | |
| Read-ahead across files | 2.0; 1.8 | 3.6 | 2.0 | 1.5 |
| The two replicas with the latest checkpoints | 2.1 | 2.8 | 1.3 | 1.2 |

With the interval of 24 KiB, on an overloaded machine and with up to 0.9 million transfers, the largest owner's ratios were 1.7 and 2.2 with cold caches, and up to 8.4 with warm ones. We did not repeat the warm runs.

We had guessed that decoding was the limit. A replay used 0.8 s of CPU time in 3.4 s, and waited for the bucket otherwise. It listed the bucket for each file, looked one file ahead, and filled the prefetch slots
with blocks of the same frame. Its requests fell from up to 2,100 to about 400. The choice of replicas costs a round trip, and so gains nothing on the short history.
Asking all four replicas at once gives the same distance, but doubles the work.

**The target is missed while the history is shorter than about four transfers per live receipt.** Both statements then replay from the first block, or nearly. That is the case for 5 and 50 million transfers on 20 million receipts.
A large owner's new receipts are in every frame, so no index helps. Checkpoints of only the changed receipts would, but a quarter of the transfers move a cold receipt, and we estimate them at 1% of the written bytes
on top of the full ones, with work in each transfer's path. We did not build them. Decoding on several cores would shorten both times, and leave the ratio.

## Long statements

A replay holds 262,144 receipts. Beyond that it lowers the end of its range of IDs, and the next range takes another replay. That is quadratic, but needs no temporary file. A page starts at an ID and ends
by its size, so that replicas with different ranges give the same bytes. Cursors over HTTP would repeat all ledgers' replays for each page, so the gateway streams one response.

A certificate's budget is charged after a query, so a long replay would have blocked all archive queries of a gateway for several times its duration. Replays have their own slots instead, and pause under load.

An owner with 2 million receipts at one ledger, and no checkpoint, got its CSV through a gateway while three ledgers saved 3,000 transfers/s on the same 8 cores:

| | Without pauses below the busy threshold | With pauses in proportion to the load |
|---|---|---|
| Time, s | 33; 34 | 40; 50 |
| Peak memory of the two replaying replicas, MiB, from 440 to 600 | 773 to 827 | 722 to 814 |
| Peak memory of the gateway, MiB | 601; 606 | 86; 96 with `GOMEMLIMIT=256MiB` |
| Transfer p99 alone, ms | 137; 131 | 166; 209 |
| With the statement | 150; **500** | 182; **737** |

The gateway's 600 MiB are its collector's headroom. Each second run overwrote a CSV file of 300 MB on the replicas' disk, which we take for the cause of its p99. With the output discarded, and with the pauses,
p99 was 203 and 176 ms with a statement, and 188, 168, 172 and 225 ms without. So these runs show no gain from the pauses.

# Statements

## Problem

`holdings --as-of` and `stock` must count each receipt once, take at most 1.5 times as long with ten times the history, and cost the standard workload at most 1% of
CPU and bytes. [The manual](../docs/statements.md) has the result. The starting point was the plan in [object storage](object-storage.md#what-statements-need).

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

## Checkpoints

The plan derived checkpoints from archived events. That decodes every frame once more, which we estimated at 4% of the CPU time. A replica scans its tables instead, 4,096 slots between two blocks.
The scan spans blocks, and a replay from its first height corrects it, because a state never replaces a later version. Replicas have different checkpoints and give the same bytes.

The plan's interval of ten times the state adds 10% to the bytes. The limit of 1% makes it 24 KiB of blocks per receipt. The first interval after a start is a random fraction of that,
because a replica that restarts more often would otherwise take none. A checkpoint has the hash of its last header, since a bucket outlasts a return to old disks.

## Measurements

`go run ./experiments/statements -receipts N -hot-percent P -rate 3000 -seconds S` runs two ledgers on SeaweedFS with 30 ms added to each request, and restarts all replicas before each statement.
Each figure is the median of five times in one run, on 8 cores of an overloaded machine that also ran other tests. Runs were not alternated, so ratios are rough.

| Receipts | Statement | Short history | Ten times as long | Ratio |
|---|---|---|---|---|
| 2,000, all hot; 90,000 and 900,000 transfers | Stock | 364 ms | 354 ms | 1.0 |
| | Median owner | 417 ms | 511 ms | 1.2 |
| | Largest owner, 410 receipts | 426 ms | 728 ms | **1.7** |
| 200,000, 2% hot; 45,000 and 450,000 transfers | Stock | 601 ms | 687 ms | 1.1 |
| | Median owner | 423 ms | 498 ms | 1.2 |
| | Largest owner, 41,700 receipts | 1.08 s | 2.41 s | **2.2** |

Without the restarts, the ratios were worse, because a short history fits in the caches. For 2,000 receipts and 120,000 against 1.2 million transfers they were 1.5, 3.2 and 1.9.
For 200,000 receipts, with times from the whole load, they were 1.5, 2.4 and 8.4 (0.65 s against 5.4 s).

**The target is missed for an owner who trades in most blocks.** With 200,000 receipts both histories are shorter than one interval, so that owner's statement decodes and verifies all of them, and its time is linear until the
interval is reached. The same holds for 5 and 50 million transfers on millions of receipts, which we did not run. Reading and verifying blocks is 48% of a replica's CPU time during such a statement.
Checkpoints of only the changed receipts would not fit either: if a fifth of the transfers touch a cold receipt, they take about 2% of the bytes. A shorter interval, or a replay on several cores, remains.

A client asked the third and fourth replica after 400 ms, so all four replayed. It now waits 8 s. The largest owner's requests fell from 1,112 to 771, but its time did not: 1.84 s before and 2.41 s after, with ranges of 1.4 to 4.6 s and 1.3 to 5.3 s.

**Cost.** With 2,000 receipts, checkpoints were 0.49% to 0.62% of the bucket's bytes in five runs, and 1.03% in one of 20 s, of which little had been uploaded. In a profile of one replica over 100 s they had
one sample of 1,133, and the new index keys had none. We ran no alternating comparison on the standard workload, where we estimate 0.9% of the bytes.

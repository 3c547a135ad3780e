# The independent check of the window and the partitions

## Problem

Consensus now has up to eight uncommitted blocks, large blocks execute in partitions, and the event loop runs beside an execution. So the tables rarely equal the committed
state, and several rules that held for one block in progress were carried over unchanged. A model that wrote none of that code read the changes since `c0cce115`, and then
recorded clients on real processes. [The earlier check](independent-check-v4.md) has the rules that did not change.

## The promises that these changes can break

| Promise | Source | Checked by |
|---|---|---|
| No crash, view change or lying replica undoes a saved order or forks a ledger. | guarantees | `single_control`, `final_outcome`, `atomicity`; a replica halts on a fork, which fails the run |
| Results depend on no thread count, restart, revert or snapshot. | architecture | A replica halts if it differs from a certificate. By hand with 1, 3 and 7 threads. |
| No answer shows an uncommitted block, and a read shows every saved order. | guarantees | `fresh_read`, `single_control`, `listing`, `history`, `feed`, `reconcile` |
| An honest ledger is never accused or disputed, and one lying replica hides no evidence. | guarantees, trust model | `taint`, `no_dispute`, `interface` |
| Labels are complete and bounded, and other ledgers' receipts keep moving. | guarantees | `complete_label`, `bounded_label`, `isolation`, `progress` |
| An old, cut or empty disk signs nothing. A rebuild or an adoption of two latest disks loses no saved order. | backup | `old_disk`; scripts; `TestRandomSchedulesWithRepairs` |
| With its key proof, a ledger survives the loss of a key change's certificate. | consensus | The simulator only |
| No receipt moves without the signers that its terms name, and a retirement copies the terms. | locks | `signers`, `lock`, `freeze`, `holder_sale`, `retirement` |

## Design

`tools/promisecheck` now locks, freezes, unlocks and sells as a holder, and submits orders with wrong signers, also while they race valid ones. It records which keys signed,
and has its own copy of the table of signers. Three planted bypasses are caught. The first version missed one of them by chance, so wrong holders are now tried more often.
It does not reassign, and has no indivisible lots.

A run can pass without ever having had two blocks in progress. So it adds up the replicas' counters, and `-require-window` fails if any of six is 0. Syncs that were 60 ms slower
gave deep locks, but two of three runs had no view change in one. The schedule now has 100 ms. After runs 12 and 14 had none either, it kills every ledger's leader at first, and pauses two.
Such a view change still depends on timing, so a run on a busy machine can fail for lack of one.

## Finds

| Find | How it was found | Result |
|---|---|---|
| **A rebuild forked the ledger.** One intact disk had a lock above the other's committed height, on a chain that a later view had replaced. It was copied twice, and the copies certified that chain over saved blocks. With one block, an abandoned lock could not be the higher one. | Reading, then a script | Fixed: the chain must contain the committed block. `window_rebuild_ignores_abandoned_lock` |
| **A log that had lost a vote was proven.** A commit can be appended before the lock that the log stage is writing. The log then has a higher committed height than the mark, and the comparison ignored the mark's lock. | Reading, then a script | Fixed. `window_mark_behind_commit` |
| **A key change could halt a ledger for good.** Its parent's certificate was only on the leader's disk, which was lost, and the new key could not sign that height. | Reading, then the simulator | Fixed: a barrier gets a vote only after its parent's commit is synced. `TestKeyChangeOnLostDisk` |
| **A lying leader could hide a forwarded accusation.** Detection now reads uncommitted tables, and remembered an invalid accusation from a reverted block under the key that the real one would have. | Reading, then a unit test; not run with a real liar | Fixed. `TestAccusationOfARevertedBlockDoesNotSuppressAValidOne` |
| The client called honest issuers dishonest if a retirement interrupted a `fast` split of a merged receipt that only one of them had registered. No metal was wrong. | Run 8 | The accusation is fixed. The order still has no outcome: known issue with an expected failure, which `progress` exempts. |
| A gateway refused its own feed cursor for good, if the first page had only alerts because a ledger had pruned. | Run 6 | Fixed. `TestCursorBeforeTheFirstEventIsAccepted` |
| A gateway's exposure showed a merge or split twice or not at all. | Runs 6, 9 and 10 | The known issue of [lists in parts](list-cursors.md), which weakens a promise of `877c948`. `listing` now exempts merges and splits in those lists only. The restart of a gateway was added to the issue; that it caused runs 9 and 10 is inferred from the request log. |

The first four need a deep window and a second event, such as a repair or a key change. The authors' seeds had not reached them, and neither did these runs.
The new random schedules catch an adoption that ignores a peer's lock, but 2,000 of them did not find the rebuild's fork.

Suspicions that reading cleared: partial locks above unchecked ancestors, a prepare after a snapshot or a restart, a new block after a certificate of the view, staged records
after a crash, the order of reads and commits, and messages that overtake a `Forget` or a `Tick`. Left as they are: a reverted block can delay the resolver's search for an invalid
statement by 32 s, and `adopt --height` counts an abandoned lock, which is a known issue.

## Runs

All ran on one 32-core machine at a load average of 20 to 230 from other work, so their rates say nothing about speed. `window.jsonl` kills, pauses, cuts off and wipes leaders,
puts an old disk back, damages a log, kills all replicas, and makes one replica of each ledger lie in every way. All runs but 2 and 3 then kill a ledger and pause all but one, and each
ends with a retirement under load. *Small* builds use partitions from 2 KiB and stages from 6 KiB, so that the recorded orders run in them at a low rate too.
The three counters are summed over all replicas: locks of three or more blocks, chains that a new leader proposed again, and inputs in partitions.

| Run | Commit | Ledgers, build and other load | Calls | Deep locks | Chains | Partitioned | Violations |
|---|---|---|---|---|---|---|---|
| 1 | `b19e8933` | 3; 20,000/s offered, 3,668 reached; no terms yet | 35,182 | not counted | | | 0 |
| 2 | | 3; `short.jsonl` | 11,037 | 4 | 0 | 0 | 3,296: the checker could not parse a lock's expiry |
| 3 | | The same | 7,767 | | | | 0 |
| 4 | before `e601499a` landed | 3; 2 million receipts, 40,000/s offered, 10,403 reached | 34,331 | 4,693 | 2 | 14,781,210 | 3: the checker asked again with a request that knew it was never sent |
| 5 | The same | 3, small, under the race detector; 279/s | 18,435 | 93 | 0 | 785,905 | The same 3; no race |
| 6 | `2be844d4` | 5, small; fast policy, double spend, pruning; 2,602/s | 61,828 | 641 | 0 | 4,578,092 | 5,779 from the cursor, and 6 from long lists. Stopped before the retirement, because the second copy kept its ledger from pruning. The flags now exclude that. |
| 7 | after `ba475367` | 4, small; old disks, policy changes, 2 ledgers destroyed; 3,467/s | 30,706 | 688 | 1 | 9,383,322 | 0 |
| 8 | `f413aec0` | 5, small; dishonest ledger, pruning, interrupted retirement; 2,829/s | 48,579 | 14,393 | 15 | 4,990,912 | 4: the split |
| 9 | `3b5080e1` | 4, small; random faults, fast policy, double spend, 500 lots; 1,795/s | 102,981 | 274 | 0 | 4,335,619 | 2: one list |
| 10 | `3b5080e1` | 5, small; fast policy, pruning, 2 destroyed, interrupted, 500 lots; 2,269/s | 82,986 | 1,840 | 3 | 5,035,722 | 1: one list |
| 11 | `729419fc` | As 9, with another seed; 2,013/s | 101,234 | 171 | 0 | 4,302,843 | 2: the known issue of the split, in an ordinary `fast` split that the exemption had missed |
| 12 | `bf726b03` | As 4; 8,117/s | 29,833 | 5,141 | 0 | 8,037,506 | 0, but it failed for lack of a chain |
| 13 | `bf726b03` | As 8; 2,627/s | 57,607 | 748 | 1 | 4,983,357 | 0 |
| 14 | `bf726b03` | As 7, with the fast policy; 3,478/s | 31,835 | 674 | 0 | 11,020,667 | 0, but it failed for lack of a chain |
| 15 | `bf726b03` | As 5; 274/s | 19,087 | 147 | 0 | 812,420 | 0; no race |
| 16 | `bf726b03` | As 12, with more leaders replaced; 13,892/s | 34,618 | 5,302 | 2 | 19,418,928 | 0 |
| 17 | The same replicas and SDK | As 14, with more leaders replaced; 3,712/s | 27,867 | 10,457 | 20 | 9,484,597 | 0 |

`tessera-chaos run` applies the checker of `tessera check` to its whole load. With `window.jsonl` on 3 ledgers and 15,000/s offered, it checked 952,729 saved orders and 2.9 million reads without a
violation, through 5,325 deep locks, 7 such chains and 10.8 million partitioned inputs. Neither checker could judge isolation during those faults, because all ledgers were slowed.

By hand: 1.5 million locks and holders' sales on 2 ledgers, while one replica had 1 thread and another 3. During that load a running replica was backed up and another restored from it.
Then the busier ledger was killed three times, and each time two other replicas were deleted and rebuilt. No operation failed, the final state was right, and no replica halted.

In the simulator at `9e838dcb`, 3,000 new window seeds passed: 1,200 honest, 600 dishonest and 1,200 with storage faults. Of 12,000 schedules with repairs, one failed, because the test
asked to adopt a directory without a block.

Not run: a power loss on real processes, a key change or an upgrade under a deep window on real processes, and a lying replica that aims at the window. The simulator's liars draw their lies at random.

## Changed tests

| Change | Verdict |
|---|---|
| The detector's test dropped the case of a fault in an uncommitted block. | **Weaker.** Restored as `TestFaultIsReportedOnlyAfterItsBlockCommits`, which fails if the detector reads the tables. |
| `TestOverloadIsRejectedAndDrains` sends 160,000 orders instead of 100,000. | Slightly weaker, accepted. It requires the same share of errors. That share also bounded the pending and unread acceptances, at 41,700 before and 66,700 now. |
| The fake log's check of a vote accepts a lock above its height. | As strict: such a lock covers the vote. It gained the check of each prepare against the synced height. |
| `recreated_disk` counts only the recreated replica's prepares. | As strict. The others now prepare the next block. |
| The known bug of the slow leader tries three delays. | Stricter once it is fixed |
| The breakpoints of the step faults ignore frames of lower heights. | As strict: a case still fails unless the records show its phase. |
| The planted bugs of consensus and the simulator | None was dropped. `prepare_after_catch_up` became `window_prepare_needs_synced_commit`. |
| [The repair of the order checker](independent-check-terms.md#changed-tests) | It removes no check, and restores both that were lost. |
| The other tests of `internal/replica`, `internal/testkit` and `client` | Mechanical, or an expected failure became a passing test. |

These verdicts come from reading, except for the first.

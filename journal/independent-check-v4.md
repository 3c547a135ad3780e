# The independent check of rules version 4

## Problem

Rules version 4 replaced the commit protocol and the retirement, and moved the work on large blocks off the event loop. `tools/promisecheck` knew
none of it: it cancelled nothing, never asked for `fast`, and retired a ledger only after the last order had ended, and only without pruning.
The author of this check wrote none of that code. [The earlier check](independent-check.md) has the rules that did not change.

## The promises that are new or changed

The five promises are unchanged, and keep their rules.

| Promise | Source | Checked by |
|---|---|---|
| `SAVED` has the certificate of the destination and of each issuer, and never comes while an issuer is down. | guarantees, sdk | `registration` |
| A default order's outputs are confirmed, under every policy. | protocol | `order_terms` |
| Only a caller that asks for `fast` gets `depends_on`, which is the outputs' labels. A fast order has one source, issuer and owner. | cli, sdk | `fast_order` |
| A fast order moves while its issuer is down. | guarantees | `isolation` |
| A fast order is undone only whole, only if a ledger in `depends_on` is retired, and not if that ledger was drained. | guarantees, retirement | `final_outcome`, `retirement` |
| A cancellation gives `REFUSED`, or `SAVED` if it is late, and that never changes. It withdraws an unsubmitted file, and needs no issuer. | cli | `cancellation`, `final_outcome`, `isolation` |
| After a retirement, `SAVED` metal is the buyer's and `REFUSED` metal the seller's. An open order ends as a whole, and `order status` says how. | guarantees | `retirement`, `open_order`, `progress` |
| A retirement needs no archive and no proof, can be interrupted, and finishes the work for all retired ledgers. | retirement | the same, with `-retention-size`, `-interrupted-retirement` and `-destroyed-ledgers 2` |
| An ID alone finds the outcome. | sdk | `progress`, `retention` |
| An order that settled before the upgrade stays settled, and any other is refused. | upgrading | by hand, below |
| No safety rule depends on clocks. | protocol | `clock_skew.jsonl`, and by hand |
| A dishonest issuer or destination cannot undo `SAVED`. | guarantees | **Not here.** The dishonest ledger of these runs only spends twice. The simulators cover the other roles. |

## Design

A reclaim changes a receipt's ID, so the rules that follow IDs end at a retirement. Totals per owner, which the check had, let two wrong orders cancel out.
So each *lot* has a kind of its own, and every order is a change of the quantities per owner and issuer. The holdings of a lot must equal the sum of its
saved orders and of some subset of those without a final outcome. That needs no knowledge of registries, and it covers chains of fast orders.

Before ledger 0 is killed, its messages to one other ledger are dropped for a second, so that settlements reach only some issuers. With `Recovered`
disabled, a run of 400 lots had three half-applied orders. With the default of 48 lots, a run can have no such order.

Two test networks now run at once, so the package takes about 120 s instead of 200.

## Finds

| Find | How it was found | Result |
|---|---|---|
| `SAVED` became `PENDING`, and `REFUSED` after the destination's retirement, if the issuer's clock was over 2 hours before the deadline. Replicas look for `Registered` only within that horizon. | Reading, then real processes with an offset of 2 hours | Such an issuer now declines default orders. It may not decline a fast one: known issue, without a test. |
| An order that was cancelled before any source had it was "pruned, and may be mistyped" for a caller with only its ID. | First run | Fixed: the archive finds the order in the cancellation. |
| Submitting an order again after its source's retirement gave `ErrLedgerRetired` for good, also if it was `SAVED`. Only the gateway's stored orders had a special case. | First run | Fixed in the SDK, and the special case is gone. |
| An undone fast order that a remaining ledger has settled stays `PENDING` for good: 3 orders in a run of 200 lots. | Two ledgers destroyed | Known issue with an expected failure. The rule `progress` exempts fast orders to remaining ledgers. |
| A trade proof has no issuer's certificate, and verifies as `SAVED` for a default order that a retirement can still refuse. | Reading | Known issue with an expected failure |
| The guarantees said that a fast sale is safe once `show` prints `confirmed`. A destination that waits for the reservation confirms it before the issuer registers it. | Reading | The page is corrected. |
| An order of an earlier release has no outcome once its destination is retired. | By hand | In the upgrade guide |
| A query after the deadline about an unreceived order waits 5 s for its retired source. | A run with a drain | Left |

A wrong guess: cutting a fast order's source off from the issuer does not undo the order. The issuer's resolver fetches the `Export` from the destination
within seconds, so the issuer has to be cut off from both until it has sealed the source.

## Runs

All ran on one 32-core machine at a load average of 60 to 270 from other work, so their rates say nothing about speed. Every run ends with a retirement under load.
The columns count recorded calls, and checks of three rules.

| Flags | Calls | `registration` | `cancellation` | `open_order` | Violations |
|---|---|---|---|---|---|
| 3 ledgers, `short.jsonl`, fast policy | 6,801 | 568 | 330 | 48 | 109: the second and third find, and two faults of the checker |
| 5 ledgers, random faults, pruning, 2 destroyed, 200 lots | 10,570 | 1,293 | 815 | 435 | 6: the fourth find |
| 5 ledgers, `every_fault.jsonl`, late start, double spend, interrupted, 200 lots | 38,596 | 2,692 | 2,272 | 303 | 0 |
| 4 ledgers, `every_fault.jsonl`, 25,000/s offered and 6,086/s reached | 67,633 | 7,429 | 3,807 | 135 | 0 |
| 12 ledgers, random faults, double spend, 5,000/s offered and 1,592/s reached | 94,349 | 8,537 | 6,120 | 234 | 0 |
| 6 ledgers, random faults, pruning, 2 destroyed, interrupted, 300 lots | 26,537 | 3,558 | 2,107 | 696 | 0 |
| 4 ledgers, drained instead of destroyed, 400 lots | 18,667 | 3,028 | 2,086 | 684 | 0 |
| 4 ledgers, `clock_skew.jsonl`, 2 destroyed, interrupted | 21,930 | 1,916 | 1,306 | 306 | 0 |
| 4 ledgers, `every_fault.jsonl`, old disks, policy changes; stages from 600 bytes | 31,817 | 3,090 | 1,779 | 60 | 0 |
| 3 ledgers, `short.jsonl`; stages from 600 bytes, under the race detector | 6,727 | 745 | 343 | 39 | 0, and no race |
| 40 ledgers, `peak.jsonl`, double spend, 400 lots, 10,000/s offered and 3,112/s reached | 94,895 | 12,310 | 6,776 | 153 | 0 |

One more run, of `abb98f3d`, had the machine to itself. It took about 8 minutes, with 64 GiB of memory and 23 GiB of disk:

```sh
go run ./tools/promisecheck -ledgers 40 -seconds 45 -schedule tools/promisecheck/testdata/peak.jsonl -seed 5201 -rate 200 \
  -peak-rate 30000 -peak-receipts 1000000 -consumed-ids 2000000 -overload-rate 80000 -policy-changes -old-disks -compaction
```

It passed with 106,436 recorded calls. It checked 30 rules, from 7 times for `old_disk` to over 500,000 times for `listing`, and found no violation.
The network had 1.8 million receipts and no dishonest ledger, and the last outages and the retirement came after the peak load.
No operation of that load failed, but it was slow, so we ran `877c948` with the same flags:

| | `abb98f3d` | `877c948` |
|---|---|---|
| Peak load: transfers/s; p99; duration | 7,560; 85 s; 210 s | 9,541; 71 s; 286 s |
| Its retries after `OVERLOADED` | 2,556,901 | 512,457 |
| Overload of 80,000/s: transfers/s; p99 | 3,227; 16 s | 3,774; 16 s |

Both fall far behind, and `9872a4d` had reached 18,607/s. The load generators differ. The cause of the additional retries was [found later](clients-at-high-rates.md#the-retries-of-the-independent-check).

Three more runs failed for faults of the checker. It had expected an outcome for an order that was built after the retirement, an error from a run of the
command that had nothing left to wait for, and an answer within 3 s from the query of the last find. One run of the tests found the third find again,
in a client that learned of the retirement during its call.

Nine planted bugs were run and caught: five new ones, and four whose targets had moved. The other 13 were only checked to apply.

By hand, with the binary of `877c948`: a network was killed with saved, settled and undecided sales, merges and swaps, and upgraded. Then its destination
was destroyed and retired, and every owner held what the outcomes said. When that ledger never upgraded, a fast sale that the old release had reported as `SAVED`
went back to the seller, as the upgrade guide warns. Also by hand, without a find: two concurrent retirements of an issuer, the cancellation of an order that
waits at its source, and the sale of the other issuer's part of a merged receipt.

# The independent check

## Problem

The simulator, the load generator and `tessera check` were written with the system, so they could share its blind spots. The promises in
`docs/guarantees.md` needed a check by someone who had written none of it.

## Design

`tools/promisecheck` reuses the fault injection of `tessera-chaos` and nothing of its workload or checker. Both checkers run at once.

Adding rules to the existing checker would have been less code, but its workload rarely reaches the refusal paths. In the first run, the
standard load had 3,491 saved and 235 refused orders. The new clients got 6,312 `SAVED`, 3,460 `REFUSED` and 470 `PENDING` answers to
submissions, counting repeats. A third of their deadlines are under 400 ms, and a quarter of their steps send two conflicting orders.

No linearizability search is needed: version and status order the steps of a receipt, so one sorted pass checks freshness.

Three bugs planted in production code were each caught on real processes: a timeout reported as a refusal, a read from one replica,
and a settlement that drops its inputs' labels. Each of the nine rules also catches an altered record.

## Runs

One shared 8-core machine, 32 clients unless stated. The runs span several commits.

| Flags | Calls | Result |
|---|---|---|
| `-schedule every_fault.jsonl` | 34,666 | 343 violations. The 20 printed were the checker's error: an `OUTGOING` label rightly names the destination. |
| the same with `-require-confirmed` | 33,644 | passed |
| `-ledgers 5 -seed 2 -seconds 70 -double-spend` | 24,717 | passed |
| `-ledgers 6 -seed 11 -seconds 120 -double-spend` | 51,410 | passed |
| `-ledgers 3 -seed 3 -seconds 150 -rate 250 -receipts 300000 -retention-size 8MiB` | 76,366 | findings 1 and 2 |
| the same, after the first fix | 102,279 | finding 2 |
| the same, after both | 105,723 | passed |
| 8 clients; one ledger partitioned, with its clocks a day ahead for 6 s | | finding 3; passed after the fix |
| `-ledgers 5 -double-spend -schedule every_fault.jsonl`, after fixes 1 to 7 | 43,196 | passed |
| the same with `-manual-endorsement -seed 21` | 125,951 | finding 11; passed after the fix, with 42,123 calls |
| the same with `-seed 538`, at commit 232241b, after fixes 8 to 14 | 42,251 | passed |
| `-ledgers 6 -seed 539 -seconds 70 -double-spend`, at that commit | 37,144 | passed |

No run showed a lost saved order, two controllers, a stale read or an incomplete label.

## Findings

| | Defect | Found by | Fix |
|---|---|---|---|
| 1 | With a pruned archive, 31 orders that expired during an outage never got an outcome. | a run | The SDK remembers a certified height from before the order existed. |
| 2 | `GetOutcome` waited without an error for one saved order at the edge of a pruned archive. | a run | It reports that the request is pruned. |
| 3 | A partitioned ledger whose clocks jumped a day ahead stopped settling, also after the correction. The clock check gave up after 2 s without a reply, and block time never decreases. | reading, then a run | The check has no timeout after a jump. The cost: a replica that was paused for over a minute needs to reach one other ledger. |
| 4 | `exposure` listed 300 receipts where 200 were moving. | a test written for missing receipts | It applies the events between two certified heights. |
| 5 | A lying and a lagging replica together hid holdings. | reading, then a test | The union of three lists, not two. |
| 6 | Any ledger could make `show` report a receipt in transit as `REDEEMED`. | the same | A live record outranks a tombstone. |
| 7 | A faulty controller could show its receipts as untainted. | the same | `FindReceipts` also asks the issuers, which adds one round trip. |

## Wrong guesses

- I expected defects in the restart rules, the read quorum and the race between a deadline and a settlement. Reading and the runs found
  none. Most findings are in queries that combine several ledgers' answers.
- The first fix of finding 4 still counted twice in one of two test runs. A receipt could settle before its destination's scan began and
  yet be scanned as `ACTIVE` at its source. The source's `Exported` events now mark it.
- My checker first excused every "pruned" answer, so only `tessera check` reported finding 1. It now requires one final outcome per order.

## The second pass

A second checker reviewed fixes 3 to 7, ran the documented commands as a script would, and covered what the runs above did not.
`tools/promisecheck` gained swaps, `Endorse` requests and `-manual-endorsement`.

A throwaway Python client used the HTTP API from 16 threads, on 4 ledgers with the `manual` policy. The gateway was killed every 1 to 4 s
while replicas were killed, paused and wiped. The client then repeated every operation under its idempotency key, compared each owner's resumed
feed with a fresh one and with the saved orders, checked labels and holdings, and verified the proofs exported along the way.

| Duration | Operations | Saved swaps | Gateway kills | Key changes (with a peer ledger killed) | Feed events | Proofs | Violations |
|---|---|---|---|---|---|---|---|
| 70 s | 2,624 | 279 | 29 | 8 (5) | 5,824 | 237 | 0 |
| 120 s | 4,821 | 513 | 48 | 8 (4) | 11,053 | 472 | 0 |
| 70 s, after fix 13 | 2,204 | 198 | 27 | 5 (1) | 4,727 | 219 | 0 |

It caught two planted bugs: an ignored idempotency key, and a feed cursor that skips a block. A participant was denied another owner's
holdings and feed, and a revoked certificate was refused. With fix 3, a network whose replicas were all paused for 64 s settled again at once.

| | Defect | Fix |
|---|---|---|
| 8 | Fix 6 was incomplete. A ledger could invent an `OUTGOING` record with a high version, and then a tombstone as its successor. | `FindReceipts` follows every `OUTGOING` record until one ends live. |
| 9 | Spending a spent receipt was an input error, with no outcome and exit code 1. | The order is built from the archived last state, and the ledger refuses it. A local `REFUSED` would have had no certificate. |
| 10 | A malformed receipt ID, quantity or deadline exited with 1, and a malformed order ID with 2. | All exit with 2. |
| 11 | The first run with `-manual-endorsement -double-spend` failed. The lie's script expected an untainted first copy, which needs an endorsement. | The script was wrong. It now endorses that copy, and keeps its assertions. |
| 12 | Fix 7 let a dishonest issuer add an honest ledger to the `tainted_by` that `show` prints. | The SDK verifies the evidence. |
| 13 | The gateway's holdings pages omitted a receipt that moved between them, as the SDK's author pointed out. | All pages come from one listing. The first page now takes as long as all of it, and a cursor does not survive a restart. |
| 14 | After fix 12, `show` exited with 1 if only the controller answered, although an `OUTGOING` receipt must stay readable. | It warns and sets `taint_unverified`. The gateway still returns 503. |

### Review of changed fault tests

| Change | Verdict |
|---|---|
| The demo's partitioned ledger is also split in half, and its height must not change. | As strict: a ledger that commits nothing commits no evidence. |
| A dishonest ledger's replica may exit on its own fork. | As strict for honest ledgers, and only that error is excused. |
| The simulator loses no disk until all four replicas have joined. | **Narrower.** With the earlier rule put back, 14 of 1,000 seeds halt, and none gives a wrong answer. A replica that first starts late now counts as a lost disk, so one real loss in that window needs a rebuild. That buys safety for a recreated disk, and `docs/guarantees.md` states the limit. |

## Left as limits

A ledger that starts with clocks far ahead and reaches no other ledger still commits that time: waiting would keep a network's first
ledger from starting. The other limits are in `docs/guarantees.md`.

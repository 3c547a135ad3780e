# The independent check of the cheaper leader

Someone who wrote none of the code read the changes from `c2ea3af0` to `3c9305ce` in consensus, execution, the channels and the signature backend, and tried to break them.
The promises, with one lying replica per ledger: no invalid signature is certified, no ledger forks, no saved order is lost, and results do not depend on the number of threads.
None of them failed. One rule let a liar nearly stop a ledger, and two test tools had faults.

## The rules

| Rule | Why it holds |
|---|---|
| A partial lock vouches for the requests. | An honest leader has checked them all. If the leader lies, all three followers are honest, and each has checked its part. |
| So does an ordinary lock. | If the leader lies, two honest followers have signed. They omit different parts, because `getRequestPart` maps the followers one to one. |
| A partial lock vouches for the messages. | Two followers have checked each part. The leader's signature does not count. |
| The leader votes after two matching votes. | If it is honest, so is one of the two, and that one votes only after its own check or a partial lock. The header has the digest of all writes, so an equal header means equal state. Any other vote makes the leader check. |
| Timeouts and pings for partial locks; acknowledgements in the window | They select when a replica checks or proposes, never what it signs. The leader still covers each prepare by its synced height. |
| Renewed reports | Any three valid reports justify the highest lock among them. |
| One round of partitions | Routes, budgets and the first stale read depend only on the block. A request may now overtake a serial message of another order, which a client could also cause by sending earlier. |
| Deliveries in order of arrival | Only the leader selects them. Each channel stays in order, and a quarter of the block keeps the turns. |
| Comparison of peers | A liar's replies can only lower another peer's ratio, and its own ratio enters a minimum. It can delay a change, as by withholding its suspicion. |
| Floating-point limbs | The generator bounds every value that must be exact, and the conversions cover negative limbs and values from p on. It assumes the default rounding mode, which Go never changes. |

## Finds

| Find | How it was found | Result |
|---|---|---|
| **A liar could end every view at once** while the two honest followers could not reach each other. Each took it for the only other follower and shared its suspicion, although the leader could commit without it. | Reading, then a test: 309 blocks and 460 views in 120 s, against 2,400 and 0 without that rule | Fixed: a view first gets the time that a true suspicion needs, with its backoff. 2,252 blocks and 32 views. `TestLiarDoesNotStopALedgerWithACutBetweenFollowers` |
| **No simulator seed had an invalid signature in a message.** Its thefts had no signatures, so they were malformed. No liar skipped a check either. | A new counter stayed at 0 through 550 thefts. | Three thefts in four now have wrong signatures. `TestForgedSignatureSeeds` adds liars that accept any, and catches three planted bugs. |
| With those thefts, 4 of 96 seeds failed the soundness check. It reads a replica's tables, which include uncommitted blocks that ran as if the signature were valid. | The new seeds | Once a seed has had such a lie, the check skips a replica that has an uncommitted block with a liar's batch. It still catches the planted bug that checks no message. |
| Two step faults failed with `SAVED` during a partition of the issuer. The issuer's log showed that it had registered the order in a block from 4 to 5 ms before. A partition drops frames at the sender, so a copy can arrive after the breakpoint's removal. | All step faults at a load average of 120 to 250 | The breakpoint stays until the partition ends. A build that repeats each delivery after 200 ms failed before and passes now. The sender of the real second copies was not identified. |
| One step fault never reached `proposed`. The breakpoint dropped prepares only after the leader's own execution. | The same | It also drops those of unexecuted blocks. A build whose leader executes 30 ms late failed before and passes now. |
| `promisecheck -require-window` fails on a busy machine, whose leaders mark large blocks as serial. | Runs 2 and 3 | Documented. |

## Seeds and step faults

| Commit | Run | Result |
|---|---|---|
| `3c9305ce` | 20,000 new honest seeds with deep windows, from 2,003,000,000 | All passed. Each batch of 2,000 reached all 87 counters. |
| `3c9305ce` | 20,000 new dishonest seeds with deep windows, from 2,003,100,000 | All passed. Each batch reached all 149 counters. |
| `3c9305ce` | All 1,548 step faults | **3 failed**, as above |
| `c2f5b42c`, the same replicas | All step faults with the repaired breakpoints | All passed: 684 saved, 864 refused, 649,955 reads |
| `1182528a` | 1,500 seeds with forged signatures; 5,000 of `ledgersim` | All passed. |
| `3c9305ce`, with every block treated as one of 1 MiB | 300 window seeds and 150 with forged signatures | All passed. The ordinary seeds have no such block, and so never use the early acknowledgement. |
| `c2f5b42c` | The random schedules of consensus with `-schedules 1500`, and its planted bugs | Passed. An earlier run of 4,000 hit the timeout of 5 minutes that it was given. |

```sh
go test ./internal/testkit/sim -timeout 0 -run '^TestWindowSeeds$' -seed 3000000 -window-seeds 20000
go test ./internal/testkit/sim -timeout 0 -run '^TestDishonestSeeds$' -seed 2003100000 -dishonest-seeds 20000
```

The three signature backends agreed with the specification on 66,260 extreme encodings. `FuzzFieldArithmetic`, `FuzzDecodePoint` and the new `FuzzPointFormulas` ran 690,000 inputs without a difference.

## Real processes

The machine had a load average of 100 to 300 from other work, so the rates say nothing about speed. *Small* builds use partial checks from 1 KiB, partitions from 2 KiB and stages from 6 KiB.
The `promisecheck` runs use `window.jsonl`, which has liars, and the AVX2 backend.

| Run | Commit | Tool, ledgers and load | Partitioned inputs | Violations |
|---|---|---|---|---|
| 1 | `956e0513`, small | `promisecheck`, 4 with a double spend; 1,403/s; 41,202 calls | 57,932 | 0 |
| 2 | `1182528a` | `promisecheck`, 3; 8,983/s; 37,358 calls | 0 | 0, but it failed for lack of partitions |
| 3 | `c2f5b42c` | `promisecheck`, 3; 15,371/s; 34,245 calls | 0 | The same |
| 4 | `c2f5b42c`, with no block marked as serial | `promisecheck`, 3; 15,128/s; 23,586 calls | 13,004,934 | 0 |
| 5 | `1182528a`, small | `tessera-chaos run`, 5 with two thefts, three liars, slow followers and a cut between two; 155,626 saved orders | not counted | 0 |

Not run: a real replica that skips its checks, real replicas with different numbers of threads, and a power loss. Runs 1 to 5 could not judge isolation under their scheduled faults.

## Changed tests

| Change | Verdict |
|---|---|
| `stallSharedDisk` ends all syncs at one time. | Accepted. The old one doubled the stall of a replica with two syncs, against its own description. With it, the earlier case still passes, and only the new case with the default pacing changes the view. |
| `TestDishonestWindowSeeds` no longer requires a reproposed chain of its random seeds. | As strict: each directed seed must have one, and the random seeds keep all their checks. |
| The scripts `partial_*` and `window_partial_check_of_ancestor` expect one follower to prepare an invalid block. | That is the new rule. They still require that no lock forms, and planted bugs remove the rule. |
| The tests of slow leaders | Stricter: 3.5 s instead of 7, and three expected failures now pass. If leading halves the speed, the fourth leader stays and not the fifth. |
| The follower's wait after the execution now lasts until the leader's reply. | That is the new rule. The test requires no timeout before the reply, and one after it. |
| The soundness check and the two breakpoints above | Changed by this check, and reviewed by nobody else |

# The commit protocol of rules version 4

## Problem

At `877c948` the destination decided an order, but the sale survived that ledger's loss only once its issuers had it. The client closed that gap with polls and five fallback
rules, and a retirement with proof files and a search of every archive. [The phase table](where-the-time-goes.md#the-protocol-of-877c948) showed the price: of an idle sale's 581 ms,
461 were the outcome and 102 the hold of the `Settle`. The four blocks took 13.

The new protocol has the issuers reserve before the decision and register after it, and pushes each certificate. [protocol.md](../docs/protocol.md#the-commit-protocol) has the rules, and
[the model](../experiments/commit-model) the rejected protocols. This entry has the points at which the code departs from the model's design. Unless a row has a figure, it was decided by
argument, and the alternative was not built.

## Departures from the design

| Question | The design | Chosen | Why |
|---|---|---|---|
| How does an issuer know that it has all its inputs? | The header names the issuers, and the model's issuers see whole orders. | The header also counts each issuer's inputs. | A real issuer sees only its own items. With the count it sends one `ConfirmExport` per order, and applies a `Settle` to all its inputs or none. |
| How is a message without a receipt ID routed to a partition? | A hint byte in each message | A byte of the order ID | The ID is signed and hashed, so no sender can give two partitions different hints, and no message grows. |
| Does a receipt at its issuer have a registry entry? | Yes | No; its record stands for it. | Only that ledger can export it. Every receipt starts there, so issuance writes one record instead of two. |
| What does `Registered` hash? | The outputs | The issuer's share of each output | An issuer that gets a merge through `Recovered` knows only its share, and must emit the same event. |
| What does `Recovered` carry? | The signed retirement | Order IDs | The receiver flags its reservation, and the flag takes effect when it seals the destination itself. It needs no second way to verify a retirement. |
| When does the destination send `Forget`? | Once each issuer has acknowledged the `Settle` | After the deadline, once each issuer has answered a `Probe` | Probes exist, and one covers all earlier orders. |
| What does a `Decline` carry? | The whole order | It may be partial. | An issuer has only its own items. |
| Does an issuer check its clock? | A check of its clock may decline. | Only against a deadline past its horizon | The destination enforces the deadline, so we first had no check. That was wrong: [an issuer that is hours behind](independent-check-v4.md#finds) could not find its own `Registered` later. |
| Do new IDs bind their issuer? | Open | No | Old IDs need the slots anyway, so binding would add a second mechanism and delete none. |
| Is the destination's proof in `Recovered`? | If it is cheap | No | A short `Settle` has no outputs to prove, and each kept settlement would pin an archive block. The limit is in the trust model. |
| How are old registry entries migrated? | Open | They are not. An old header's statements still consume digests, and a new `Export` can too. | Entries of the first two releases have no receipt ID, and their holders may upgrade later. |

The destination waits in one way: a record that a message or a timer evaluates again. The earlier rules cached a settlement plan and a summary of each waiting order. Those are gone, and
a waiting order is decoded again. [Execution](ledger-execution-v4.md) costs about what it did: a median of 11.9 µs per transfer against 11.6.

The plan was to split `Ledger` by role first, without a change of behavior. We split it in the rewrite instead, because most of the moved code would have been deleted an hour later. The old rules
are frozen whole in `legacy`, under the recorded blocks, so they did not need the split. The price was that the new packages had no tests for about 15 minutes.

## What the first version got wrong

The rules passed the demo and most end-to-end tests at once, which said little. The [ported tests](ledger-execution-v4.md) found nine bugs, and the simulator of the real rules five. The worst were:

- **A false input count blocked honest metal.** A merge with a wrong count registered one output ID twice. The count is our addition, so the model could not have found that.
- **A budget reordered returns.** Past a block's work budget, another source's `Return` took the deferred key, and a source's inputs stayed `OUTGOING` for good.
- **A retirement finished too early,** while a deferred `Export` could still strand metal.
- **A 33-byte notice loaded a reservation of 4 MiB.** The outputs now have their own table.

Three of the four concern what the model omits: partial views of an order, budgets and sizes.

## The scripts of earlier bugs

We ran the scripts of fixed bugs for clients, gateways, operators, histories and retirements against the new rules, once each, on an overloaded machine. Three for mixed releases and rollbacks were left out.
Of the other 57, 51 showed no bug. The history checker needed one line changed, and found no violation in `full_compound` and `gateway`. The rest:

| Script | Result |
|---|---|
| `running_ledger_loses_saved_orders` | It passes without `--claim`. |
| `refused_order_voids_later_claim` | Its first half passes without `--claim`. Its second half loses a ledger of `9fe2ba7` before the upgrade, and the command then refuses to seal, as the upgrade guide says. |
| `pruned_issuer_half_applies_claim`, `second_dead_ledger_drops_claims` | Their set-up needs a client of `9fe2ba7`. |
| `reconcile_calls_real_receipt_void` | Its set-up needs a default sale to settle while its issuer is down. |
| `rebuild_on_copies_refused` | We stopped it at 150 s. One adoption in 41 attempts had been refused, and that ledger became ready. |

## Result

[The phase table](where-the-time-goes.md#the-protocol-of-rules-version-4) has the figures. The idle chain first took 93 to 96 ms per hop on 40 ledgers, because the issuer commits two blocks per sale
and each took a whole block interval. With the [discount for small blocks](pushed-outcomes.md#idle-chain) it takes 12 to 13.

That discount lets quiet ledgers make up to eight times as many blocks, so it fades out as a shared machine gets busy. We added that guard without a run that shows it to be needed at the peak. It has a cost: on a saturated
machine, a loop of `transfer --fast` went from 77 to about 290 ms, and a file of 10 chains from 57 to 31 trades/s. Those pairs were not bisected to the guard.

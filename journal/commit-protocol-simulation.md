# Simulating the commit protocol

## Problem

The model in `experiments/commit-model` checked the design of rules version 4, not its code. It has no budgets, relays, invalid headers or storage, and its
client knows who is honest. The replica simulator has all of those, but a seed costs 0.3 to 0.5 s of CPU, and reaches the rare orders of messages too seldom:
the model's `recovery_is_not_forwarded` needs three issuers and two retirements within a few messages.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where do the invariants run? | In `ledgersim`: the production ledgers on FIFO queues, with the SDK's `tracking.Machine` and the retirement command. A seed takes about 15 ms of CPU. The checks that need only events also run in the replica simulator. | Only the replica simulator. It cannot compare a ledger's state before and after one block, because a replica's state can include a block that is not committed. |
| How does a second copy show? | Each bit of a quantity is one unit of metal | Sums per issuer, which metal that is in transit or lost can hide |
| How is the budget reached? | `ledger.Config.PhaseWorkBytes`, from 700 bytes on | Blocks of 8 MiB. At 400 bytes, 24 of 10,000 seeds never finished; at 700 bytes none did so. The probable cause is one record that exceeds the whole budget, which the real limit rules out. |
| How are rare schedules kept? | Five scripted schedules, each with a planted bug | More seeds in CI: three of those bugs needed 2,000 seeds or more, and two were not found in 15,000 |

Drawing the number of issuers and owners per seed, and failing a ledger between two registrations of one order, moved the first failure for
`recovery_is_not_forwarded` from seed 3,447 to 216, and for `return_replaces_later_arrival` from 12,835 to 346. `source_exports_unconfirmed` had not been found in 15,000 seeds, and was at 595.
These numbers move with every change to the rules or the schedules, up to 3,125 so far.

## Bugs found

| Found by | Bug | Effect |
|---|---|---|
| The ported sample messages | The batched hasher left the routing key out of an order's ID | Two IDs for one order |
| `ledgersim`, small budget | An issuer that is also a source deferred another source's `Return` under the key of its own, and dropped its own | Inputs `OUTGOING` for good, with honest ledgers |
| `ledgersim`, small budget | The retirement finished while the budget deferred an `Export` that released a disputed chain | Metal stranded until a second run |
| `ledgersim`, small budget | A relay applied a parked, deferred `Export` without its decline | A parked step and a relay record that nothing released |
| Replica simulator | An issuer indexed new IDs at a `SettleNotice`, and a destination those of its own held `Export` | A rebuilt index differed from the executed one |

All three bugs in the rules needed a deferral, which the model omits. No seed has undone `SAVED` or half-applied an order outside the stated limits.

## Limits found

- A fast order whose input never reaches its issuer's registry leaves its `Settle` parked. A client that asks that issuer stays `PENDING`, also after the retirements.
- If one issuer has registered an order, and it and the destination are retired, the other issuer abandons the order. A client that knows only of the destination's
  retirement then gets an error that suspects an issuer. Asked again, it gets `REFUSED`.
- If the owners sign a header that counts too few inputs, a dishonest destination can make an issuer register only that many. The SDK signs no such header.
- A repeated `Export` of a dishonest source gets a `Decline` although the first is reserved. That source could decline the order anyway.

Neither simulator found that an issuer whose clock is over two hours behind registered orders where no later query finds them. `ledgersim` has such clocks but no
archive, and the replica simulator shifts a whole ledger by at most 10 s. A check on real processes found it.

## Planted faults

All 21 faults of the model that apply are caught in the production code. `label_keeps_duplicates` fails at the label's decoder, so `p3_label_bounded` has no check of its own.
`slot_ignores_issuers` blocks a receipt instead of losing it. These nine concern only the rejected design in which an issuer decides, and have no counterpart in the code:

| Faults | The rule that they remove |
|---|---|
| `one_of_several_issuers_decides`, `path_is_not_signed`, `decider_ignores_announcements` | Choosing a decider other than the destination |
| `destination_checks_deadline`, `destination_keeps_no_arrivals`, `destination_refuses_any_conflict` | A destination that applies another ledger's decision |
| `source_trusts_decider_alone`, `source_trusts_destination_alone`, `source_restores_at_seal` | A source that waits for two ledgers |

Three more planted bugs survived and were dropped, apparently because another rule covers each: relaying a retired ledger's statements (15,000 seeds), sending `Sealed` before a deferred
`Return` (15,000), and abandoning an order before all seals have arrived (2,000).

## Wrong guesses

- That the simulator has read a commit before a client has its certificate. Two seeds failed `p1_saved_only_if_persisted` that way, and both pass once the check runs at the end.
  In the one traced, the replica sent the certificate and stopped on a disk error in the same step.
- That every `Decline` is a veto, and that only a live record can block a real receipt. The tombstone of an unconfirmed copy that was split, and the copy that a false `Return` restores, do too.

## Runs

These seeds were new: ten ranges, from 100,000 on in steps of 100,000. They ran after the fixes above, on five successive builds while the rules still changed, so no one build ran all of them.

| Test | Seeds | Failed |
|---|---|---|
| `TestSeeds` | 20,000 | 1, the first wrong guess (seed 400,178) |
| `TestDishonestSeeds` | 20,000 | 1, the same check (seed 301,018) |
| `TestRetirementSeeds` | 2,700 | 0 |
| `TestHonestRetirementSeeds` | 2,700 | 0 |
| `ledgersim` | 90,000 | 0 |

`TestRetirementAtEachStep` passed at every step for its six sets of retired ledgers. The other kinds of seeds ran only their default counts.

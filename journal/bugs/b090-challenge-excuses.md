# B90: an issuer escapes a challenge with an excuse

**Found by** a review of the journal and the docs. One replica's signed "pruned" closed any challenge, so the copies were never marked.
**Fixed at the ledger of the first copy. Open at all others.**

**Cause.** Every ledger treated the gap as a third party does, although one of them knows the truth.

**Fix.** An auditor follows the first copy from holder to holder to a witness: a holder's certified event that shows that both copies exist. It raises an alarm, and gives that
holder its own event with the second `Export`. The holder then disputes the issuer permanently. No answer is read, so an excuse, silence, an arrival from a colluder and one of
another variant all fail. A false witness has an effect only at the ledger that has certified it. Two live copies now also start an investigation, since a feed can invent an arrival.

Three ways to frame an honest issuer at an honest holder had to be closed:

| Way | Rule |
|---|---|
| A forged copy at a `fast` holder | The witness's copy must be confirmed. |
| Another issuer's forgery under the ID, merged with real metal | The holder checks the input's tombstone. |
| A `Return` after the `Settle` was relayed, so that the issuer restores and exports a spent receipt | Rules version 3 rejects that export, and only a later `Export` than the issuer's announcement counts. |

**Cost.** One request kind. An issuer cannot sell a copy that its own registry lacks.

**Failed attempt.** Ledgers accepted the witness with the challenge, and an excuse only extended it from 12 to 24 s. That marked the liar in 28 s.
By reading, it also works against an honest issuer: a buyer sends the receipt back and keeps a copy, and the issuer prunes that arrival.
All of that issuer's receipts are then disputed, with no end if an honest ledger holds the copy. That is worse than the bug, so it was undone.

**Why the other ledgers cannot act.** Let L export version 1 to B and version 3 to C. In one run L lies. In the other, B has sent version 2 back and kept a copy, and the honest L has pruned
that block. C gets the same messages in both, so marking L in the first marks an honest ledger in the second. To refute this, name a message that differs.

The runs differ only if an honest L keeps a proof of each last arrival. An `Export` that carries one was examined and not built:

- Execution makes the `Export`, and cannot have the proof. The archive keeps only outlines of delivery proofs, and its replay must give the same messages.
- A proof in the order's request would need a store that pruning spares. The sender chooses the size of the `Export` in it, up to 7 MiB for one resting receipt.
- It would not stop the liar. A colluder signs any arrival, and a copy under a new ID has none. That is an issuance without metal, which no ledger can see.

**Left.** The second copy stays clean until the authority acts on the alarm. A liar also avoids the holder's dispute if it announces no rules version 3 before the second export,
if the first copy is never confirmed, or if it invents an arrival in its feed and a copy is split before the scan reaches it.

**Tests.** Ledger scripts `contradicted_issuer`, `uncontradicted_issuer` and `issuer_with_false_return`; `TestNoAnswerKeepsAContradictionFromTheHolder`,
`TestLiveCopiesAreInvestigatedWithoutABrokenPath`, `TestVersionGaps`, `TestExcuseRaisesAnAlarmOnlyWithAWitness`. Expected to fail, for the second copy: `TestFalseExcuseClosesNoChallenge`,
`TestForgedArrivalHidesNoVersionGap`, `TestInventedArrivalInAFeedHidesNoVersionGap`.

**Second failed attempt.** A [review](../review-of-impossibility-arguments.md) proposed to accept an excuse only from a ledger that has declared pruning. In a trial, ledgers accepted no excuse,
as they then would under the default settings. `TestChallengeOfHonestLedger/slow_search` then had an honest ledger with a complete archive disputed after 12 s. By reading, a liar can cause that:
it sends a receipt back in an `Export` whose proof other ledgers reject, and keeps a copy as the witness. No late answer would end that dispute. A lying issuer would still escape, by declaring pruning or announcing earlier rules.

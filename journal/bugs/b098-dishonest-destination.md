# B98: a dishonest ledger omits a colluder, or both settles and returns an order

**Found by** a review of the journal and the docs. **No fix is possible** for either lie. Their avoidable effects are fixed.

## The omitted colluder

Let X and Y be dishonest. In one run X exports a receipt to Y, and Y to the honest D. In another, Y has invented the same state without X's help, and X is honest.
D gets the same `Export` in both. It cannot name X in the first run without naming it in the second, and by symmetry it would have to name every ledger.
X can also give Y its keys, after which no message at all tells them apart.

Once the issuers have confirmed the receipt, they have seen X's statements. They have then also checked every step, so X could not have affected the receipt, and an endorsement
would drop it from the graph. Only `removed` lacks X. An issuer could repair that by keeping a label for each of its receipts. That would change no holder's risk, and was not built.
`TestDetectionLimits/omitted_colluder` is expected to fail.

## Settled and returned

A dishonest destination can sign anything, so it can always show the buyer a `Settled` event and send the source a `Return`. The source gets the same messages as after an
honest refusal. If it does not restore the input, an honest refusal loses the receipt. Agreement among the sources would not help: the liar returns all inputs and still certifies a settlement.

To refute either argument, name a message that an honest party gets in only one of the runs.

## Avoidable parts

| Effect | Fixed by |
|---|---|
| A sale of the returned copy | B17 |
| Hiding the evidence of the two statements | B39, B40 |
| An issuer that had learned of the `Settle` by relay exported its own returned copy | Rules version 3 rejects the order (B90). |

**Tests.** Ledger scripts `lies_under_require_confirmed` and `issuer_with_false_return`.

## The buyer's `SAVED`

A [review](../review-of-impossibility-arguments.md) named such a message: the issuer's answer to the buyer. The client had believed the destination's channel positions. It had also
taken the seller from the destination's event, so a liar could present a sale as an order of one owner, which waits for nobody.

**Fix.** The signed order decides whether it is a sale. Two replicas of each issuer must have its outputs registered. For spent outputs, the new query `issuer-settlement` finds the order's transit
digests in the archive, and shows that they were consumed without a `Return`. It changes no execution rule.

**Cost.** One round trip per sale, and 32 bytes per output to each of two or three replicas, in shared queries. With 4 ledgers at 1,000 transfers/s on a busy machine, p99 was 270 ms against 279 ms,
and the client's CPU time 5.7 s against 4.9 s for 20,000 transfers (one pair of runs). The peak was not timed. A spent output then cost two rounds of archive searches, at most 8 at once per issuer. The outcomes of 5,000 such sales took 21 s instead of 2.2 s (one pair of runs).

**Second fix.** The destination's positions had replaced any issuer that was 1.5 s late or did not know the order. The client now waits for a slow issuer, and for one that lacks the order and is not its source.
If an issuer is down, has pruned the order or runs an earlier release, the client reads the inputs at the sources that the signed order names. An input that is still there, or was restored, keeps the sale `PENDING`.
A client that lacks the input states also rejects an output with another order's origin. Shown against scripted replicas only: `TestAcknowledgementDoesNotReplaceASlowIssuer`,
`TestSourceContradictsAnAcknowledgedSale`, `TestWatchedSaleRejectsTheOutputOfAnotherOrder`.

It costs one read per source, also for every sale of an issuer on an earlier release. A dishonest source can keep such a sale `PENDING` until it is declared faulty.

**Third fix.** Both parts were found by review, and the lies are shown against scripted replicas only.

- A destination could certify an order that had never left its issuer. The client accepted an input that is still `ACTIVE` there, because a dishonest issuer can export a receipt and keep it.
  Now the destination must prove that issuer's `Export`, through the new query `export-proof`. Only sales with a liar send it. If the destination runs an earlier release or has pruned the proof, such an issuer keeps the sale `PENDING`
  until it is declared faulty. Test: `TestSaleOfAnInputThatItsIssuerStillHoldsNeedsAProvenExport`.
- A destination could show false issuers or quantities to a client that has only the order's ID. `Watch` and `GetOutcome` now fetch the input states from the sources' histories, match them with the signed order's digests, and derive the outputs.
  That costs one history search per source, and up to 2 s. Test: `TestWatchedSaleWithAFalseIssuerIsNotSaved`.

**Open.**

- While the issuer cannot answer, the lie still works if the source is down, is the destination, was sent a settlement, or has since consumed the returned receipt or transferred it locally. If issuer and destination both run earlier releases, an `OUTGOING` input passes too.
  Waiting for the issuer was tried, and [made honest sales `PENDING`](new-saved-sale-becomes-pending.md).
- A client that lacks the input states still asks the issuers that the destination names if the source is the destination, is down, has pruned the input's arrival or takes over 2 s. So does `Submit` for a request without states.
  Waiting would make honest sales `PENDING`. `TestWatchedSaleWithAFalseIssuerAndAPrunedSourceIsNotSaved` is expected to fail.
- A destination that tells the sources of a `fast` order that it settled, and the issuer nothing yet, looks like an honest fast destination whose link to the issuer is cut. Its outputs are then shown as unconfirmed.

**Tests.** `TestSaleIsSavedOnlyOnAnswersOfItsIssuerOrSource`, `TestSaleStaysSavedAfterItsOutputsAreSpent`, `TestIssuerDistinguishesOpenAndReturnedOrdersFromSettledOnes`.
`TestReturnedSaleIsNeverSaved` is expected to fail.

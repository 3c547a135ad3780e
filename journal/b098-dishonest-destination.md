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

A [review](review-of-impossibility-arguments.md) named such a message: the issuer's answer to the buyer. The client had believed the destination's channel positions. It had also
taken the seller from the destination's event, so a liar could present a sale as an order of one owner, which waits for nobody.

**Fix.** The signed order decides whether it is a sale. Two replicas of each issuer must have its outputs registered. For spent outputs, the new query `issuer-settlement` finds the order's transit
digests in the archive, and shows that they were consumed without a `Return`. It changes no execution rule.

**Cost.** One round trip per sale, and 32 bytes per output to each of two or three replicas, in shared queries. With 4 ledgers at 1,000 transfers/s on a busy machine, p99 was 270 ms against 279 ms,
and the client's CPU time 5.7 s against 4.9 s for 20,000 transfers (one pair of runs). The peak was not timed. A spent output costs two rounds of archive searches, at most 8 at once per issuer. The outcomes of 5,000 such sales took 21 s instead of 2.2 s (one pair of runs).

**Open.** An issuer that has pruned the order, or runs an earlier release, cannot tell a spent output from a returned one. Rejecting both would leave honest sales `PENDING` for good, so the destination's positions
count there, and [while the issuer is down](new-saved-sale-becomes-pending.md). A destination that tells the sources of a `fast` order that it settled, and the issuer nothing yet, looks like an honest fast destination whose link to the issuer is cut. Its outputs are then shown as unconfirmed.

**Tests.** `TestSaleIsSavedOnlyOnAnswersOfItsIssuerOrSource`, `TestSaleStaysSavedAfterItsOutputsAreSpent`, `TestIssuerDistinguishesOpenAndReturnedOrdersFromSettledOnes`.
`TestReturnedSaleIsNeverSaved` is expected to fail.

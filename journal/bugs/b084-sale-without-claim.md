# B84: a retirement undid a saved sale that nobody claimed

**Found by** a review of the documented limits. A ledger saves a sale and is destroyed before any other ledger hears of the decision.

**Cause.** Clients reported `SAVED` on the destination's certificate alone. No rule of the retirement command can repair that: after the destruction, the
remaining ledgers are identical whether the destination saved or refused. `--undecided hold` only postpones the choice.

**Fix.** The SDK, and so the command line and the gateway, reports a sale as `SAVED` only once each issuer has committed the destination's messages up to the
settling block (`client/sale_delivery.go`). An issuer that has sealed the destination reports no applied messages and sends it no acknowledgement. So a retired
ledger that is cut off can no longer get such a sale reported either. A `fast` order to a ledger without `require_confirmed` must not depend on its issuers. For it, the sources' record suffices, which the retirement relays.

**Cost.** A sale's outcome waits for the hold of its `Settle` (100 to 400 ms), one commit at the issuer and a poll, also at a fast destination. With 4 ledgers at 200/s on an overloaded machine, p99 was 480 to 720 ms, against 480 to 590 ms before (4 runs each). The peak was not timed.
While an issuer is down, a sale of its metal inside a ledger settles, but is `PENDING`.

**Second fix.** A [review](../review-of-impossibility-arguments.md) found three ways around that wait: a destination of an earlier release, which has no query for its channels; one
old replica and one liar, which look the same; and an unconfirmed input whose earlier statements only another ledger had. The client now asks the issuer's registry for the outputs
(`client/sale_verification.go`, and [B98](b098-dishonest-destination.md)). Requiring that answer in every case made saved sales `PENDING` during outages,
so [a later fix](new-saved-sale-becomes-pending.md) reopened these ways for an issuer that is down or runs an earlier release. [The sources and the destination](new-parked-sale-reported-as-saved.md) now close most of them.

While an issuer is down, a `fast` resale of an [unconfirmed](new-unendorsed-sale-waits-for-issuer.md) receipt that came from a third ledger settles, but is `PENDING`.
That ledger can be one of the receipt's several issuers. An edge into that issuer in the label shows it, because an endorsement removes such edges
(`TestIssuerThatPassedOnAnotherIssuersMetalIsAnEarlierLedger`; not run with a retirement).

**No fix is possible** for a client of an earlier release. Reads and feeds show a sale before it is `SAVED`, because they show the destination's state.

An issuer that pruned a sale's record also [lost its preimage](new-pruned-preimages.md).

**Tests.** `TestSaleIsSavedOnlyOnAnswersOfItsIssuerOrSource`, `TestSaleIsSavedOnlyOnceItsIssuerHasIt`, `TestSavedSaleSurvivesARetirementWithoutClaims`. They replace an expected failure that had no client.

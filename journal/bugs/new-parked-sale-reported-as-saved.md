# A parked `fast` resale was `SAVED`, and then `PENDING` again or undone

**Found by** a review of [an earlier fix](new-saved-sale-becomes-pending.md), and an independent test on real replicas. An issuer parked a sale's `Settle`, because it lacked an earlier ledger's transfer of the input.
The sale was `PENDING`, then `SAVED` while the issuer was down, and `PENDING` once it was back. Of 2,000 such sales in a burst, 1,762 were `SAVED` while the issuer ran, and a retirement undid them.

**Cause.** The client accepted the issuer's acknowledgement, which also covers a parked `Settle`. It did so if the issuer was down, a query failed, or no search slot was free for 1.5 s.
It also accepted a parked `Settle` once a ledger of the route was faulty, until that ledger was retired.

**Fix.** A slow or failed query is repeated, unless the issuer is down or not ready. If the issuer cannot answer, the destination must have its `Confirm` (`client/sale_fallback.go`).
The new query `unconfirmed-outputs` reads that from the output's record, or from its archive pin once it has left. A fault on the route no longer counts.

**Cost.** A resale of a second copy that came from a third ledger stays `PENDING`, although reads of its destination show it.

**Open.** A destination of an earlier release has no such query, and an output that left before rules version 3 has no pin. The acknowledgement of an issuer that is down still suffices for them.

**Tests.** `TestSaleParkedBehindAnEarlierLedgerIsPendingWhileItsIssuerIsDown`, `TestAcknowledgementDoesNotReplaceASlowIssuer`, `TestRetirementOfAnEarlierLedgerDoesNotSaveAParkedSale`, `TestParkedResaleIsSavedOnlyOnceItsIssuerHasConfirmedIt`.
Expected to fail: `TestParkedSaleAtAnOldDestinationIsPendingWhileItsIssuerIsDown`.

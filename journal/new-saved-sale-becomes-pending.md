# An outage turned a `SAVED` sale into a `PENDING` one

**Found by** an independent test of the second fix of [B84](b084-sale-without-claim.md) and [B98](b098-dishonest-destination.md), before its release.

**Symptom.** While an issuer was down, all past sales of its metal were `PENDING`, and their proofs could not be fetched. So was a `fast` sale whose receipt had moved back to its source.
On ledgers of an earlier release, the outage of any later controller sufficed. With one new, one stopped and two old replicas of an issuer, all its sales were `PENDING`.
A dishonest issuer that acknowledged a sale and omitted it from its answers kept it `PENDING` for good. Thousands of spent sales queued for archive searches.

**Cause.** The client accepted only live answers of the issuers and sources, and no longer their acknowledgements at the destination.

**Fix.** It accepts the acknowledgement of an issuer that does not answer, has no record of the order or runs an earlier release, and that of a source that is down. A destination of an earlier release
reports none, so its certificate suffices then. An issuer's answer that the order is open or returned still overrides its acknowledgement, so a dishonest issuer can keep a sale `PENDING` until it is declared faulty. A source's record two or more versions after the input counts as a tombstone.
The search for a registered descendant is removed. Against `9fe2ba7`, the client needs 1.8 times the user CPU time of that release's client, instead of four to five times (two pairs of 5,000 sales).

**Cost.** This reopens three gaps. In each, a new client gets the same answers as for a sale that was rightly `SAVED`, so closing it would bring this bug back.

- A dishonest destination gets a returned sale reported as `SAVED` while its issuer does not answer within 1.5 s, or has no record of the order, or the client's archive searches there are queued that long.
- A sale at a destination of an earlier release is `SAVED` before its issuer has it, if that issuer is down or runs an earlier release too.
- An issuer can acknowledge a `Settle`, park it because an earlier ledger of an unconfirmed input is down, and go down itself. The sale is `SAVED` while the issuer is down, and otherwise `PENDING` until the earlier ledger is back.

**Tests.** `TestAcknowledgedSaleStaysSavedIfItsIssuerCannotAnswer`, `TestSaleIsSavedDuringTheRollingUpgradeOfItsIssuer`, `TestSpentSaleStaysSavedWhileAllSearchSlotsAreInUse`. Expected to fail, in the order of the gaps: `TestReturnedSaleIsNeverSaved`,
`TestSaleAtAnOldDestinationIsPendingUntilItsIssuerHasIt`, `TestSaleParkedBehindAnEarlierLedgerIsPendingWhileItsIssuerIsDown`.

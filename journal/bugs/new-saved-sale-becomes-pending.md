# An outage turned a `SAVED` sale into a `PENDING` one

**Found by** an independent test of the second fix of [B84](b084-sale-without-claim.md) and [B98](b098-dishonest-destination.md), before its release.

**Symptom.** While an issuer was down, all past sales of its metal were `PENDING`, and their proofs could not be fetched. So was a `fast` sale whose receipt had moved back to its source.
On ledgers of an earlier release, the outage of any later controller sufficed. With one new, one stopped and two old replicas of an issuer, all its sales were `PENDING`.
A dishonest issuer that acknowledged a sale and omitted it from its answers kept it `PENDING` for good. Thousands of spent sales queued for archive searches.

**Cause.** The client accepted only live answers of the issuers and sources, and no longer their acknowledgements at the destination.

**Fix.** It accepts the acknowledgement of an issuer that does not answer, has no record of the order or runs an earlier release, and that of a source that is down. A destination of an earlier release
reports none, so its certificate suffices then. An issuer's answer that the order is open or returned still overrides its acknowledgement, so a dishonest issuer can keep a sale `PENDING` until it is declared faulty. A source's record two or more versions after the input counts as a tombstone.
The search for a registered descendant is removed. Against `9fe2ba7`, the client needs 1.8 times the user CPU time of that release's client, instead of four to five times (two pairs of 5,000 sales).

**Cost.** This reopened three wrong answers. A [parked sale](new-parked-sale-reported-as-saved.md) is fixed, and a [returned one](b098-dishonest-destination.md) in part.
A sale at a destination of an earlier release is still `SAVED` before any other ledger has it, if its issuer runs one too, or is down while no other source answers.

**Second fix.** Another independent test found the first two of these cases, and a review the third.

| A `SAVED` sale became `PENDING` during its issuer's outage if | Fix |
|---|---|
| the issuer went down before its acknowledgement reached the destination | The profile's proof of the trade suffices. |
| the destination then turned on `require_confirmed` | The unconfirmed outputs show that the sale was `fast`. The current policy is ignored. |
| the output was split back to its source | That tombstone counts too. |

**Third fix.** A recorded check on 40 ledgers still met the first case, through an SDK client without the proof. Every sale now waits until the destination has its issuers' acknowledgement,
which a later call can read without them. That acknowledgement waits up to 300 ms for a batch to carry it. At 30,000 transfers/s, p99 rose from 524, 549 and 672 ms to 729, 729 and 737 ms.
`TestSaleStaysSavedIfItsIssuerIsKilledAtOnce` shows it.

**Open.** Each has a case in `TestValidSaleIsNotPending`, which is expected to fail.

| A valid sale is `PENDING` | Why it stays |
|---|---|
| without that proof, while its issuer is down and its source lacks the `Settle` | A dishonest destination that will return the order looks the same. |
| without that proof, if its issuer went down just after a sale at an old destination, which was then upgraded | The old release reports no acknowledgements, so the first call could not wait for one. |
| while its issuer is down and an earlier ledger is retired | The destination keeps no record of an unconfirmed output that left before rules version 3, so its answer could save a void sale. |
| while a dishonest issuer calls it open or returned, until that is declared faulty | An honest issuer gives the same answers about a dishonest destination. Ignoring them would report that one's sale as `SAVED`. |
| while it is spent and queued behind other spent sales | Each needs an archive search, within the query budget. It now needs one instead of two. Skipping it after 1.5 s lost sales. |

With 250 concurrent calls on a saturated machine, the outcomes of 5,000 spent sales took 29 and 32 s, against 36 and 34 s with two searches and the skip.

**Tests.** `TestAcknowledgedSaleStaysSavedIfItsIssuerCannotAnswer`, `TestSaleIsSavedDuringTheRollingUpgradeOfItsIssuer`, `TestSpentSaleIsSavedOnceASearchSlotIsFree`, `TestSaleWithAStoredProofStaysSavedWhileItsIssuerIsDown`,
`TestFastSaleOfAConfirmedUnendorsedReceiptNeedsNoIssuer`. Expected to fail: `TestSaleAtAnOldDestinationIsPendingUntilItsIssuerHasIt`.

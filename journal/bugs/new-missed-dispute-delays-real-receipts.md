# One late Dispute made all of an honest issuer's receipts wait

- **Found by** `TestForgeryUnderRealID` under load, whose cases were then reordered, and by an independent test of the core.
- **Symptom.** For 5 minutes, a fast destination waited for that issuer. If it or a co-issuer was down, real receipts stayed `OUTGOING` until their deadlines.
- **Cause.** The [wait that stops a moving forgery](new-moving-forgery.md) applied to every receipt and all its issuers, and nothing noticed an outage.
- **Fix.** A ledger keeps the label of each input that leaves unconfirmed. Honest ledgers only extend such a label, so only inputs whose labels contain the disputed one wait.
  They wait for the disputing issuer alone, which gets a `Probe`, and are evaluated again after 15 s. The test has its original order again.
- **Cost.** One record for 5 minutes per input that moves unconfirmed.
- **Test.** Ledger script `missed_dispute_delays_no_real_receipt`.

## Two forgers

- **Found by** reading that fix.
- **Cause.** An issuer's disputed labels were all intersected. With two forgers the result named neither, so receipts that had passed through neither waited.
- **Fix.** Labels are intersected only if they share a ledger besides the issuer and the holder. The others are kept apart.
- **Cost.** Up to one record per ledger for each issuer, instead of one.
- **Test.** Ledger script `missed_disputes_of_two_forgers`.
- **Left.** If both forgers' labels name one honest ledger, unendorsed receipts that passed through it wait. `TestDetectionLimits/two_forgers_name_an_honest_ledger` is expected to fail.
- **Failed attempt.** With no intersection at all, that test passed. But one forger then avoided the wait by naming another honest ledger each time (`TestForgeryWithAThirdLabelAwaitsItsIssuer`), and the records
  had no bound. The labels {B, D} and {E, D} are the same whether D lies, or B and E do. The attempt was undone.

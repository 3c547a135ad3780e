# One late Dispute made all of an honest issuer's receipts wait

- **Found by** `TestForgeryUnderRealID` under load, whose cases were then reordered, and by an independent test of the core.
- **Symptom.** For 5 minutes, a fast destination waited for that issuer. If it or a co-issuer was down, real receipts stayed `OUTGOING` until their deadlines.
- **Cause.** The [wait that stops a moving forgery](new-moving-forgery.md) applied to every receipt and all its issuers, and nothing noticed an outage.
- **Fix.** A ledger keeps the label of each input that leaves unconfirmed. Honest ledgers only extend such a label, so only inputs whose labels contain the disputed one wait.
  They wait for the disputing issuer alone, which gets a `Probe`, and are evaluated again after 15 s. The test has its original order again.
- **Cost.** One record for 5 minutes per input that moves unconfirmed.
- **Left.** Labels are intersected per issuer. Two liars can therefore make its other receipts wait, if their labels have a ledger besides the issuer, source and destination.
- **Test.** Ledger script `missed_dispute_delays_no_real_receipt`.

# A forgery that moved between its forger and a fast ledger was never disputed

- **Found by** an independent test of [an earlier fix](new-missed-dispute-delays-real-receipts.md), which had caused it.
- **Symptom.** Up to 242 fast splits in 30 s were saved, although the issuer disputed each one.
- **Cause.** After a late `Dispute`, an input did not wait if its label had only the issuer, the source and the destination.
- **Fix.** The ledger also keeps where the disputed receipt went. If that ledger was already in its label, inputs from there wait too.
- **Cost.** For 5 minutes, that issuer's real receipts from there also wait for its confirmation.
- **Test.** Ledger script `forgery_through_forger`.

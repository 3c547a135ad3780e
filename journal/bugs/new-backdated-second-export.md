# A backdated export escaped a contradiction

- **Found by** a review of the fix of [B90](b090-challenge-excuses.md). It was shown in a ledger script.
- **Symptom.** The first copy's ledger did not dispute an issuer whose second `Export` had a send time before its announcement of rules version 3.
- **Cause.** Such exports are exempt, and the liar chooses that time.
- **Fix.** An export counts as no earlier than an hour before its order's deadline. No honest source exports earlier, and no honest destination saves later.
- **Left.** The liar can still backdate during the hour after its announcement, or announce version 2.
- **Test.** The last part of the ledger script `contradicted_issuer`.

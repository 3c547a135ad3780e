# B49: a forger that announced no rules blocked the real receipt

- **Found by** an independent test of labels and detection.
- **Symptom.** Every transfer of the real receipt to the ledger with the forgery expired.
- **Cause.** A new slot waited until every ledger had announced rules version 2. A ledger that was down had the same effect.
- **Fix.** Rules version 3 waits only in the week after an upgrade straight from `b3ceb6e`. In that week a forger cannot be told from a ledger that is not yet upgraded.
- **Cost.** A ledger that still runs `b3ceb6e` afterwards, or beside ledgers that came from `9fe2ba7`, can take the exports of a forgery and the real receipt for evidence.
- **Tests.** Ledger scripts `unannounced_forger` and `unannounced_forger_after_upgrade`.
- **Left.** `TestLedgerOfFirstReleaseGetsNoEvidenceAgainstAnHonestOne` and `TestForgeryBlocksNoReceiptInTheWeekAfterAnUpgrade` are expected to fail. While an honest ledger runs `b3ceb6e`, a fix of one is the
  other bug: the forger exports its variant at the real receipt's next version, so the real one must either stay away or be exported at that version too. Accepting it and refusing that export would freeze it.

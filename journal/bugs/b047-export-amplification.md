# B47: one export cost hundreds of times its size

- **Found by** an independent test of labels and detection.
- **Symptom.** An `Export` that named 256 issuers, or had a complete label and 1,024 outputs, exhausted memory or disk.
- **Cause.** A `Return` went to every named issuer, also to invented ones that never acknowledge. Plans were built before any check.
- **Fix.** `Return`s go only to ledgers in the manifest, within the block's budget, and count toward a faulty source's quota. One copy of the `Export` is held for an issuer
  that is being admitted. A plan that could exceed 16 times its `Export` is built only after the checks.
- **Cost.** An issuer that the destination learns of over two hours late gets the `Return` by relay.
- **Tests.** `TestReturnsGoToKnownIssuersInBoundedBlocks`, `TestReturnsCountTowardTheQuotaOfAFaultyLedger`, `TestRefusedExportIsNotPlanned`; script `return_to_admitted_issuer`.

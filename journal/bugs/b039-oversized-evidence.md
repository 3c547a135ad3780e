# B39: oversized evidence suppressed all later evidence

**Found by** an independent test of labels and detection. After one malformed `Export` of 4 MiB, the liar's fork, theft or double export stayed unmarked.

**Cause.** Replicas and auditors kept the first accusation of a ledger without checking its size, and stopped searching. The ledger kept only the
height of an author's first invalid statement.

**Fix.** Evidence that fits in no request is logged and discarded. Searches prefer the smallest statements. Under rules version 3, a large invalid
statement's record gives way to later ones and pins no block.

**Not fixed.** An oversized invalid statement itself still gives only an alarm or a dispute (B93).

**Tests.** `TestOversizedEvidenceSuppressesNoAccusation`, `TestLargeInvalidStatementHidesNoLaterOne`, `TestDecoysHideNoEvidence`, `TestDoubleExportBecomesEvidence`.
Seeds draw it as `oversized_statement`.

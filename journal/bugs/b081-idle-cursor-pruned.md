# B81: a waiting feed reader lost its cursor to pruning

**Found by** an independent check of histories.

**Symptom.** A reader that waited on a ledger with a retention size got `ErrPruned`, although it had missed no event.

**Cause.** The cursor did not advance during the wait.

**Fix.** A waiting reader advances its cursor every 2 s. A review found two gaps. With one replica down and one reporting activity, the cursor stood still
and nothing woke the reader; it now reads that ledger. And the gateway discarded the advanced cursor when a new suspect interrupted the wait.

**Tests.** `TestWaitingReaderAdvancesItsCursor`, `TestCursorThatCannotAdvanceEndsTheWait`. No test covers the gateway's part.

**Cost.** One shared activity query every 2 s.

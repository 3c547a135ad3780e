# B81: a waiting feed reader lost its cursor to pruning

**Found by** an independent check of histories.

**Symptom.** A reader that waited on a ledger with a retention size got `ErrPruned`, although it had missed no event.

**Cause.** The cursor did not advance during the wait.

**Fix.** A waiting reader advances its cursor every 2 s.

**Tests.** `TestWaitingReaderAdvancesItsCursor`.

**Cost.** One shared activity query every 2 s.

# An outcome was "pruned" during a history copy

Found by an independent test of recorded histories. A watch gave `ErrPruned` without a retention size.

- **Cause:** An uncovered search answered `NotFound`, which is final, while history was being copied.
- **Fix:** It answers `UNAVAILABLE`, so the client asks again.
- **Cost:** Such a watch can wait for the copy.
- **Test:** `TestSearchDuringHistoryCopyIsNotReportedAsPruned`

# A retirement that held receipts deleted its unused claims

**Found by** an independent test of [the fix for held orders](new-held-order-loses-an-input.md).

**Symptom.** A claim had the only preimage of a pruned receipt. The run held everything for an unrelated order. The repetition with `--undecided return` and without `--claim` exited with 0, and left that receipt stranded.

**Cause.** `ClaimFiles.RecordResult` deleted the profile's copies after every run without an error.

**Fix.** The copies stay while any receipt is held or deferred.

**Cost.** Later runs check those claims again. That caused [another bug](new-applied-claim-stops-later-runs.md), which is fixed.

**Test.** `TestRunForAnotherLedgerHasTheClaimsOrDefers`. Its case "while orders are held" expected the deletion, and now expects the copy.

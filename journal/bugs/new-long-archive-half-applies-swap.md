# With a long archive, a retirement half-applied a swap

**Found by** an independent test of the operator's tools. The swap merged an old receipt that the retired ledger had issued.

**Cause.** A dropped `Export` was read again from the page that created its input, which lies below its order.

**Fix.** The second read starts at the order's block, so it can cover more blocks.

**Test.** `TestRetirementCompletesAMergeWithAnInputFromOldHistory`.

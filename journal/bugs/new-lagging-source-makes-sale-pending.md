# A `SAVED` sale was `PENDING` again while its source lacked the `Settle`

**Found by** an independent test on real replicas. The link between source and destination was cut after the `Export`. The output was spent, and the issuer pruned the order.

**Cause.** An input that is still `OUTGOING` counted as a contradiction of the sale, although an honest source can simply lag.

**Fix.** It no longer counts if the pruning issuer's [state shows that the order is decided](new-pruning-issuer-accepts-unknown-sale.md). With an issuer on an earlier release, the sale still waits for that link.

**Test.** `TestStateOfAPruningIssuerDecidesASale/source_lacks_the_Settle`.

# A saved sale failed on every retry after its source was retired

Found by an independent test of the clients. The retry got `ledger_retired`, and dependent trades were skipped.

**Cause.** `Submit` refuses a retired source.

**Fix.** The gateway then watches the stored order at its destination.

**Tests.** `TestRetryAsksDestinationAfterSourceIsRetired`.

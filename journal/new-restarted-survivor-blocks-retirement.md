# A restarted replica of a retired ledger blocked a retirement

**Found by** an independent test of [the search of surviving replicas](new-fast-sale-undone-by-retirement.md).

**Symptom.** With two retired ledgers and one restarted replica, every `ledger retire` failed. `--force` then searched nothing, and undid a `SAVED` sale.

**Cause.** The search began with a height query, which a replica rejects until it has a quorum.

**Fix.** It takes the height from the replica's status. **Cost.** None.

**Test.** `TestRetirementRelaysNoUnprovenExportOfASurvivor`.

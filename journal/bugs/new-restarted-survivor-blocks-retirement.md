# A restarted replica of a retired ledger blocked a retirement

**Found by** an independent test of [the search of surviving replicas](new-fast-sale-undone-by-retirement.md).

**Symptom.** With two retired ledgers and one restarted replica, every `ledger retire` failed. `--force` then searched nothing, and undid a `SAVED` sale.

**Cause.** The search began with a height query, which a replica rejects until it has a quorum.

**Fix.** It takes the height from the replica's status. **Cost.** None.

**Test.** `TestRetirementRelaysNoUnprovenExportOfASurvivor`.

**Open.** Another independent test killed both ledgers right after `SAVED`. The last block was then on disk only as a lock, which fewer than three replicas cannot commit again, and the sale was undone in 4 of 4 runs.
A crash 1 s later, or the proof, keeps it. The search would have to read locked blocks. No fix was tried, and only the case without any survivor has an expected failure.

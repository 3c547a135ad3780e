# The documented rollback to `b3ceb6e` lost history

**Found by** an independent test of upgrades. Three upgraded replicas had compacted their blocks, and were then restored from the old backup.

**Cause.** `b3ceb6e` copies only whole blocks, from two peers, and is ready despite a gap. One replica still had the blocks, and compacted them after its own upgrade.

**Fix.** No replica compacts while its ledger runs rules version 1, which is as long as that rollback is possible.

**Cost.** Until then the log grows as it did with `b3ceb6e`.

**Test.** `TestNoCompactionWhileAReplicaCanReturnToTheFirstRelease`.

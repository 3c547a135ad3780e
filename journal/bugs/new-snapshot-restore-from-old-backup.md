# A snapshot from an old backup blocked a repair

**Found by:** an independent test of the operator's tools.

**Symptom:** Three pruning replicas had a damaged data file. `replica restore --snapshot-only` replaced their snapshots with one whose next blocks were pruned.
The fourth replica could then no longer repair them, and the command refused a later backup.

**Cause:** The command checked only the end of the log, and took any intact snapshot for a usable one.

**Fix:** It keeps a later, damaged snapshot if the log lacks the blocks after the backup's. A later snapshot replaces an earlier intact one.

**Cost:** If only a peer has those blocks, the operator first moves the damaged snapshot file away.

**Test:** `TestSnapshotBelowPrunedBlocksDoesNotBlockRepair`.

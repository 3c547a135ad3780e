# A backup could not replace lost snapshots

**Found by:** an independent test of the operator's tools.

**Symptom:** All four snapshots were damaged, and release 9fe2ba7 had compacted the first blocks. The ledger stayed halted although a backup and all later blocks existed.

**Cause:** `replica restore` needed an empty directory, so it discarded the later blocks and the votes. A repairing replica takes a snapshot only from two peers.

**Fix:** `replica restore --snapshot-only` adds the backup's snapshot to an intact log. The replica replays the later blocks and checks each result against its header.

**Cost:** None. The blocks after the snapshot must not be pruned, or compacted by 9fe2ba7.

**Tests:** `TestRestoredSnapshotKeepsLogAndState`, `TestSnapshotIsRestoredOnlyIntoALogThatHasItsBlock`. The original case passes on real processes with the new flag.

# B3: an update called a damaged backup verified

**Found by:** an independent test of the operator's tools.

**Symptom:** With a damaged segment in the backup, the update exited with 0, and `restore` then accepted the backup even without whole segments.

**Cause:** Verification opened the backup as a store, whose repair turned the damage into a gap. Nothing below a gap was recorded or checked.

**Fix:** `BACKUP` records each file's heights and size. An update verifies every file read-only, copies damaged or missing ones again, and fails if the replica
no longer has their blocks. For a backup of an earlier release, the expectations come from its file names and indexes.

**Cost:** `BACKUP` grows by about 150 bytes per archive file.

**Test:** `TestUpdateReplacesDamagedFilesOfBackup`, `TestDamageBelowGapOfBackupIsRefused`.

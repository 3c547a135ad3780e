# B83: the old binary could not restore the rollback backup

**Found by:** an independent test of the operator's tools.

**Symptom:** If the new binary took the backup before an upgrade, the old one refused it.

**Cause:** `BACKUP` had the format version of the binary that wrote it.

**Fix:** It has the version of the copied log, so either binary can take that backup. The manual says not to update it after the upgrade.

**Cost:** None.

**Test:** `TestBackupAndMarkStayReadableForRollback`.

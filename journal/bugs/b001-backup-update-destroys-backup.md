# B1: a damaged replica file destroyed the backup

**Found by:** an independent test of the operator's tools.

**Symptom:** One flipped byte in a new snapshot, data file or archive file made the update fail, after which the earlier backup could not be restored.

**Cause:** The update published its copies first, and verified them by opening the backup as a store, which deletes superseded files.

**Fix:** Backup, restore and rebuild share one procedure (`storage/copy.go`). It copies each file under a temporary name, verifies it read-only, and only then
publishes it. `BACKUP` lists the files, and replacing it commits the update. A file is removed afterwards, and only if verified files have all its blocks.

**Cost:** Segment indexes are no longer copied, so the first start after a restore reads the whole log. Verification checks the archive's checksums and no
longer decodes its frames.

**Test:** `TestUpdateFromDamagedSourceChangesNothing`, `TestInterruptedUpdateAfterCompactionStaysRestorable`.

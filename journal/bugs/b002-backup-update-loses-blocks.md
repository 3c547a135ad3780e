# B2: an update from an older directory shortened the backup

**Found by:** an independent test of the operator's tools.

**Symptom:** After an old copy of the data directory was put in place, the update exited with 0, and the backup ended at height 5 instead of 20.

**Cause:** The last segment was always replaced, and only segment headers were compared.

**Fix:** The update refuses a source with a lower height or snapshot. It also compares the last block of each file that it replaces with the new copy, which
detects an old copy that has grown past the backup with other blocks.

**Cost:** None.

**Test:** `TestUpdateFromOlderOrForkedSourceChangesNothing`.

# B77: a restore refused a kept archive

**Found by:** independent tests of the operator's tools and of storage.

**Symptom:** With the archive on a second volume, the documented restore failed with "data directory is not empty".

**Cause:** The check listed both volumes.

**Fix:** `Restore` accepts and keeps archive files of the same ledger, also after an error. It verifies them, and copies only the archive files whose blocks
they lack.

**Cost:** The restore reads the kept archive.

**Test:** `TestRestoreKeepsArchiveVolume`.

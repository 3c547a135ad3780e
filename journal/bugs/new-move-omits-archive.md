# The documented move of a ledger omitted its archive volume

**Found by:** an independent test of the manual.

**Symptom:** After a move with `archive_directory` set, all replicas were ready, but history was "pruned" and a retirement found no stranded receipt.

**Cause:** The procedures named only the data directory, and `adopt` checked only the last height.

**Fix:** They name the archive. `adopt` refuses an empty one while the first blocks are missing, unless the log has half of `retention_size`.

**Cost:** An archive that is really lost needs `--without-archive`. A partly copied one is not refused, since an earlier retention leaves the same files.

**Test:** `TestAdoptionRefusesACopyWithoutItsArchive`.

**A second independent test** got past that check in two ways: a copy that was started once had written a new archive file, and a volume at the default path was not checked.
Without a retention size, `adopt` now refuses any archive that lacks its first blocks. `TestAdoptionRefusesAnArchiveThatHasOnlyNewFiles` shows the first case.

# An interrupted first backup blocked its directory

**Found by:** an independent test of the operator's tools.

**Symptom:** After a SIGKILL during the final renames of a first `replica backup`, every repetition failed with "data directory is not empty".

**Cause:** The files got their final names before `BACKUP` was written, and a backup refuses a directory with files but no record.

**Fix:** A first backup also writes its record before the renames. A repetition is then an update, which copies the missing files. A restore refuses
the directory until it has them.

**Cost:** One more write of the record.

**Test:** `TestInterruptedFirstBackupCanBeRepeated`.

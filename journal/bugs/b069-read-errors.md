# B69: a bad sector stopped the replica after every start

**Found by:** an independent test of storage.

**Symptom:** With `EIO` on reads of an old archive file, the scrub halted the replica. On a segment, the replica did not start.

**Cause:** Only checksum failures and missing files counted as damage, and a salvage read its file at once.

**Fix:** A media error of a read is damage, for every file type. A salvage falls back to single pages. Since the error may be temporary, a file that was not
read completely is renamed instead of deleted. Failed writes and syncs still halt the replica.

**Cost:** The operator deletes the renamed files. An unreadable end of the log starts a recovery.

**Test:** `TestUnreadableFileOfEachTypeIsRepaired`, `TestRepairDeletesNoUnreadableFile`, `TestUnreadableMarkProvesNoDirectory`.

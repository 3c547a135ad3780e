# Backup and restore ignored a damaged HEADS

**Found by** an independent test that flipped one bit in a backup. `restore` printed "verified" and dropped the file. After a restore of a whole pruning ledger,
another ledger's reverted images became ready below a saved transfer.

**Cause.** The copy relied on peers to supply the file again, and the backup's record did not list it.

**Fix.** Both commands refuse a damaged or unreadable file, and read the copy back. The record says whether the backup has one, so a missing file is refused too.

**Cost.** A replica with a damaged file cannot be backed up until it has rewritten it, as after a restart.

**Test.** `TestDamagedHeadsAreRefused`.

# A backup omitted other ledgers' key epochs

**Found by** an independent test. A ledger replaced a key, made a `fast` sale while the issuer was down, and was destroyed. The destination was then restored as a whole.
It could no longer prove the sale, and the retirement gave the metal back to the seller.

**Cause.** Other ledgers' epochs are only in `keyring.json`, which no backup, restore or rebuild copied.

**Fix.** The backup's record holds the file, so that its checksum and its atomic update cover it. A restore and a rebuild write it. The file has a checksum of its own:
a backup refuses a damaged one, and a restart replaces it with what still verifies.

**Cost.** A larger record. Backups of earlier releases lack the file until they are updated.

**Tests.** `TestCopiesKeepTheKeyring`, `TestDamagedKeyringFileIsReplacedOnce`.

## An update replaced intact epochs

**Found by** the test of that fix. After one flipped bit in `keyring.json`, an update exited with 0 and overwrote the backup's intact copy, with the same loss.

**Cause.** The restart saved the file without the damaged chain and with a valid checksum. A file of an earlier release had no checksum until its next change.

**Fix.** An update keeps each chain that the replica's file does not extend, and the later manifest. A rebuild takes the chains of all disks. A replica loads each chain that verifies, and adds a missing checksum when it starts.

**Cost.** A chain that was damaged before the file had a checksum stays in the backup, and causes a warning after a restore.

**Tests.** `TestBackupUpdateKeepsKeyEpochs`, `TestCloneHasTheKeyEpochsOfEveryDisk`, `TestKeyringFileWithoutChecksumIsDueForASave`.

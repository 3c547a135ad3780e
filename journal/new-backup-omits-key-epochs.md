# A backup omitted other ledgers' key epochs

**Found by** an independent test. A ledger replaced a key, made a `fast` sale while the issuer was down, and was destroyed. The destination was then restored as a whole.
It could no longer prove the sale, and the retirement gave the metal back to the seller.

**Cause.** Other ledgers' epochs are only in `keyring.json`, which no backup, restore or rebuild copied.

**Fix.** The backup's record holds the file, so that its checksum and its atomic update cover it. A restore and a rebuild write it. The file has a checksum of its own:
a backup refuses a damaged one, and a restart replaces it with what still verifies.

**Cost.** A larger record. Backups of earlier releases lack the file until they are updated.

**Tests.** `TestCopiesKeepTheKeyring`, `TestDamagedKeyringFileIsReplacedOnce`.

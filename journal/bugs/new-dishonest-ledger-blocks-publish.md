# One dishonest ledger blocked every publication of a manifest

**Found by** an independent test of the fix of B59, which had caused it.

**Symptom.** One ledger answered with an unsigned manifest. `manifest publish` sent nothing to any ledger, and a revoked certificate kept working.

**Cause.** The check of each ledger's manifest verified no signature, and one conflict applies to all ledgers.

**Fix.** A manifest is a conflict only if an unrevoked key of the authority, or a successor of its current key, has signed it.

**Tests.** `TestOnlyManifestOfTheAuthorityBlocksPublication`.

**Cost.** None.

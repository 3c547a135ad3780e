# A revoked authority key kept a replica through a lower manifest version

**Found by** an independent test of the fixes of B58 and B59. The latter had made it reachable with one revocation.

**Symptom.** A replica was down while the authority's key was replaced and revoked, and started with the thief's version 2. It committed version 4, but kept accepting the revoked key's certificates.

**Cause.** A conflict was only logged if the committed manifest had the higher version.

**Fix.** The replica saves the committed manifest and restarts itself in that case too.

**Tests.** `TestCommittedManifestReplacesEarlierVersionOfAnotherBranch`.

**Cost.** A revocation that was installed only on one replica, and that the committed manifest lacks, ends there.

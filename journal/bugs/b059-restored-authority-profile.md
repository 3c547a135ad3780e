# B59: publishing from a restored profile cancelled a revocation

**Found by** an independent test of the operator's tools.

**Symptom.** The authority restored its profile, made two changes and published. A revoked certificate worked again.

**Cause.** A higher version was taken for a successor, and `CheckUpdate` did not compare the revoked clients.

**Fix.** `CheckUpdate` requires every revocation to stay; ledgers do so from rules version 3. `manifest publish` first fetches each ledger's manifest from two replicas, and sends
nothing unless it is in the profile's own series. That also protects changes of addresses. Replicas and clients can still skip versions.

**Tests.** `TestPublishRefusesManifestOfRestoredProfile`, `TestUpdateKeepsEveryRevocation`, `TestManifestCannotUndoARevocation`.

**Cost.** While a ledger is down, `publish` spends half of its timeout on the check. The limit of 8,192 revoked keys is now one for the life of a network.

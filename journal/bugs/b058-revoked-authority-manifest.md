# B58: a revoked authority key took a replica back

**Found by** an independent test of the operator's tools.

**Symptom.** After `manifest install` of a higher version that the revoked key had signed, and a restart, the replica accepted that key's certificates and refused the new key's.

**Cause.** The replica loaded `manifest_file` first, checked only against the genesis, and then ignored the learned and the committed manifest for their lower versions.

**Fix.** The learned manifest is loaded first, and a `manifest_file` that is no update of it is ignored with an error in the log. If the local manifest is no update of the committed one,
as after the loss of `keyring.json`, the replica saves the committed one and restarts itself. Refusing to start would have let the same file stop a ledger.

**Tests.** `TestReplicaIgnoresInstalledManifestOfAnotherBranch`.

**Cost.** `manifest install` still exits with 0, because the profile knows no better. A replica without `keyring.json` uses the file until it has replayed the conflicting block.

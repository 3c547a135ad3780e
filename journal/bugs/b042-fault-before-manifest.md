# B42: a ledger that was down during a manifest change never learned of a fault

**Found by** an independent test of the operator's tools. After its return, the ledger saved an export of a declared ledger.

**Cause.** The `Fault` message overtook the manifest that admits the accused ledger or replaces the authority's key. It was verified once and dropped.

**Fix.** Rules version 3 keeps such an accusation: always up to 16 KiB, and larger ones within 8 MiB per sender. Replicas verify it again with each
new manifest. Two ledgers repeat their faults once both have these rules, which repairs a ledger that has already dropped one.

**Not changed.** A `Sealed` message is still verified only once. `ledger retire` submits the retirement to every ledger itself.

**Tests.** `TestFaultThatNeedsALaterManifestIsKept`, `TestForwardedAccusationIsVerifiedAgainWithANewManifest`, `TestFaultThatRulesVersion2DroppedIsForwardedAfterTheUpgrade`.
Dishonest seeds draw it as `fault_before_manifest`.

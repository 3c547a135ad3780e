# `Sealed` overtook deferred `Return`s

Found by an independent review of the core, and shown in tests of the ledger package, not on processes. A retirement that refused 500 large orders left 32 steps parked at their issuer for good.

- **Cause:** A `Reclaim` takes a ledger's `Sealed` as proof that it has answered all `Export`s of the retired ledger. The block budget deferred `Return`s and parked `Export` steps, but not `Sealed`.
- **Fix:** A ledger counts the deferred statements of each author, and sends `Sealed` once the retired ledger has none. Until then it does not count its own seal either, which is the only one that the last remaining ledger waits for.
  `Sealed` also overtook a `Return` that was held for an issuer outside the manifest, until its next retry. The issuer's admission now makes such a `Return` a deferred statement.
- **Cost:** After a large backlog, a retirement waits for the blocks that process it.
- **Tests:** `TestSealedFollowsDeferredReturns`, `TestSealedFollowsDeferredStepsOfTheRetiredLedger`, `TestOwnSealFollowsDeferredReturns`, `TestSealedFollowsAReturnToAnAdmittedIssuer`

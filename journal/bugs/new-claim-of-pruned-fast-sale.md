# A retirement ignored the proof of a sale to a remaining ledger

**Found** by a test of [another fix](new-unproven-statement-ignored.md).

**Symptom.** A `fast` sale left a ledger while its issuer was down, and the destination pruned the `Export`. The source's retirement returned the metal to the seller despite the buyer's claim, without a warning.

**Cause.** The run used only claims whose destination is retired.

**Fix.** It also relays the `Export` of a proven trade that a remaining destination may have pruned (`applyPrunedExports`). Every other statement and claim takes precedence.

**Cost.** A dishonest destination can get an order applied that the owner signed for it, that the source never exported, and whose input is unspent. The authority must pass its proof as a claim.

**Test.** `TestRetirementHoldsASaleWhoseExportIsPrunedBeforeItsProof`.

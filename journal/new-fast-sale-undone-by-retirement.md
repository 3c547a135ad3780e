# A retirement undid a fast sale that was `SAVED` while its issuer was down

**Found by** a tester of the B84 fix, on real replicas. Such a sale is `SAVED` on its sources' records. The seller got the metal back in two cases.

## The source is retired

**Cause.** The issuer had exported the receipt to the source, and went down before it received the `Settle`. No archive had that `Settle`, so the source's `Export` of its output never applied.

**Fix.** A certified statement of the retired ledger that names one of its own states proves the settlement of the order that produces this state (`collectStateWitnesses`).

**Tests.** `TestRetirementSettlesAnOrderWhoseOutputWasExported`, `TestRetirementIgnoresAnExportedOutputWithoutProof`.

## The destination is retired, and the source has pruned

**Cause.** The only record was the source's `SettleNotice`. Without it, the order counted as undecided.

**Fix.** An export ends by a settlement, by a `Return`, which sends the issuers a `Restore`, or by the seal, which keeps it. So an `Export` with neither a `Restore` nor a sealed export was
settled (`isSettledAtSource`). A seal under rules version 2 keeps nothing, so the upgrade records those seals, and their orders are held.

**Cost.** The inference has no certificate. A dishonest source that has pruned can get a signed order settled that the retired ledger had not decided, or whose refusal no archive shows. It applies only wholly.

**Tests.** `TestRetirementKeepsASaleThatItsSourceHasPruned`, and the three tests after it for an open, a refused and an earlier sealed order.

## Open

Both cases were found while fixing the above, in tests only. No fix was attempted.

An order inside the source keeps its outputs confirmed, and goes only to the issuer. If that is down, no remaining ledger gets the owner's signature that links the sale's input to the registry.
A fix must either keep such a sale `PENDING` while its issuer is down, or copy those orders to another ledger. `TestRetirementKeepsAFastSaleAfterAnOrderInsideItsSource` is expected to fail.

A destination stops pinning the source's `Export` once the unconfirmed receipt has left it. A fix must keep the pin until the issuer confirms.
`TestRetirementKeepsAFastSaleThatItsDestinationHasPassedOnAndPruned` is expected to fail.

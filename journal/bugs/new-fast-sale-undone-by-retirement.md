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

## The input came from an order inside the source

**Found** in tests while fixing the above.

**Cause.** Such an order goes only to the issuer. If that is down, no remaining ledger gets the owner's signature that links the sale's input to the registry.

**Fix.** Keeping the sale `PENDING` would make a `fast` order wait for its issuer. So the source keeps the `Export` of each local order until its issuers confirm it, and sends those that a
`fast` order depends on to the destination first (`unconfirmed_ancestors.go`). It only archives them. The command relays the whole chain in one round.

**Cost.** One more record per local order of foreign metal. The destination sees those orders. Past 1 MiB or 4,096 of them, the order [needs the issuer](new-responsive-issuer-refused.md).

**Tests.** `TestRetirementKeepsAFastSaleAfterAnOrderInsideItsSource`, `TestDestinationGetsEachStepOfAnEarlierOrderOnce`, `TestFastOrderNeedsItsIssuerAfterTooManyLocalOrders`.

## The destination has passed the receipt on, and pruned

**Cause.** It stopped pinning the source's `Export` once the unconfirmed receipt had left.

**Fix.** The pin lasts until the issuers confirm or are retired. **Cost.** A forgery that has passed through keeps the archive at the limit of its pins, as one that stays always did.

**Tests.** `TestRetirementKeepsAFastSaleThatItsDestinationHasPassedOnAndPruned`, `TestSealEndsTheWaitsForTheRetiredIssuer`.

## The sale did not carry or pin every earlier order

**Found by** a tester of the two fixes above, on real replicas. The last row was found in review.

| Cause | Fix (`ancestor_copies.go`) |
|---|---|
| The copy omitted items that the destination had received as their issuer, in a block without a pin. | The copy is whole. A label marks it, so that the registry does not take it for a second spend. |
| Any `Confirm` with the order's ID deleted the kept `Export`, also that of another source's input. | Only the `Confirm` of one of the source's own inputs does. |
| A copy was sent once, but the order that carried it could be refused, or be confirmed by another issuer. | It is sent again, unless it is in the same block, or a settled order with the same issuers has carried it. |
| A copy could arrive in an earlier block than its order, which pinned only its own. | The destination pins a copy until the source's next block arrives, and the orders in between take the pin over. |

**Cost.** While the carrying order is open, or if the destination is on earlier rules, each block with such a sale repeats up to 1 MiB of copies for it.
A source that stops after a copy keeps the destination's archive pinned, within the size limit, until it resumes or is retired.

**Tests.** `TestFastSalePinsAllItsAncestors`, `TestFastSalePinsAnAncestorFromAnEarlierDelivery`, `TestIdleSourceReleasesThePinOfAnAncestor`.

## Both ends are retired, but a replica of the destination answers

**Found** in review, and reproduced on real replicas. The issuer fetched the sale's own `Export` from the survivor, but the sale was undone if its input came from an order inside the source.

**Cause.** The command searched only the remaining ledgers.

**Fix.** With two or more retired ledgers, it reads each of their replicas that answers, and takes the other retired ledgers' certified `Export`s (`survivors.go`). The survivor delivers its own `Settle` in the drain, which `--force` skips.

**Cost.** Up to two minutes per run. A longer archive or a lying survivor stops the run until `--force`.

**Tests.** `TestRetirementRelaysAnExportFromARetiredDestination`, `TestRetirementRelaysNoUnprovenExportOfASurvivor`.

## Open

A source keeps no `Export` of a local order from before rules version 3. A destination on earlier rules gets no copy of an item with its own backing, because it would dispute it.
Released rules cannot change, and the upgrade cannot rebuild those `Export`s, because the ledger's state has no outbox.
**A failed attempt** held back a source's `fast` orders until it had heard from their issuers after its upgrade. That stopped the sale of a split's output. It also stopped the sale of a receipt without any local order,
because rules version 2 store both as confirmed. So that issuer's outage would delay every `fast` order of its metal, and a source that has not upgraded would still lose the sale.
`TestFastSaleCarriesALocalOrderOfEarlierRules` and `TestFastSalePinsAnAncestorAtAnIssuerOnEarlierRules` are expected to fail.

Pins end at twice the retention size plus 4 GiB. The ledger's state cannot replace the archive here:
without the source's certificate, a destination could present a signed order that the source had rejected. So each such sale needs its certified `Export` for as long as the issuer is down.
No complete fix is possible with a bounded disk: at some size the destination must drop one, or make `fast` orders wait for the issuer. Keeping single proofs instead of whole blocks would move that limit. It was not built.
`TestRetirementKeepsAFastSaleThatIsPrunedDespiteItsPin` is expected to fail.

If source and destination are both destroyed while the issuer is down, the remaining ledgers are identical whether the sale happened or not. `SAVED` would have to wait for a third ledger. That is either the issuer,
which a `fast` order must not wait for, or a ledger outside the label, which no order may depend on. Only the holder's proof can keep such a sale. `TestRetirementKeepsAFastSaleBetweenTwoRetiredLedgers` is expected to fail.
A [review](../review-of-impossibility-arguments.md#second-review) has refuted a part of that argument. Surviving replicas are now read, but backups are not.

**A failed attempt** for all three cases made the client ignore the sources, so that such a sale is `PENDING`. A `fast` sale then waits for an issuer that is down, which the manual excludes:
`TestFastSaleOfAConfirmedUnendorsedReceiptNeedsNoIssuer` failed. A buyer gets that behavior with `--confirmed`, and a ledger with its default policy.

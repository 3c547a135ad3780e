# B10: with pruning, a seal destroyed an OUTGOING receipt

**Found by** an independent test of retirement. The receipt became `MOVED`, nothing was reclaimed, and no claim helped.

**Cause.** The seal replaced the last copy of the state by a tombstone, and released the block with the order.

**Fix.** Under rules version 3 an open export stores its order's summary, and the seal copies that and the states to `sealed_exports`. A pinned block would not do,
because pins end at a size limit. For an export of earlier rules the pin stays. The command also takes preimages from other ledgers' archives, and matches claimed states with archived
orders. It refuses to seal while a ledger on rules version 2 has a pruned archive.

The new simulator run found a related gap: when an order *from* the retired ledger was refused or undecided and every archive had pruned it, no proof had its
preimage. An order file is now accepted as a claim. Without one, that metal stays stranded, with the warning about pruning.

`--force` skipped the copy of a rules version 2 source's open exports. It now tries that for a minute (`TestRetirementReturnsAReceiptThatEarlierRulesPruneAfterTheSeal`).
It also skipped a source that had already pruned. Such a source pins the block of each open order, so the command takes the order from there, and reads the `OUTGOING` state itself.

**No fix is possible** for what remains, because rules version 2 deletes the state at the seal, and its execution cannot change. A copy must then exist elsewhere: in the authority's
profile, or in the holder's order file. `--force` makes none of an order that the source no longer pins, or that it does not reach in that minute. Upgrading the source first avoids both.

**Cost.** Each export to another ledger hashes its items once more and stores about 50 bytes plus its reference until it is decided. This was not timed. Sealed exports are kept for good.

**Tests.** `TestRetirementReturnsOutgoingReceiptsThatEveryArchiveHasPruned`, `TestRetirementReturnsAPrunedReceiptThatEarlierRulesExported`, `TestHonestRetirementSeeds`.

An [independent review](review-of-impossibility-arguments.md) has refuted at least a part of the argument that no fix is possible.

# B10: with pruning, a seal destroyed an OUTGOING receipt

**Found by** an independent test of retirement. The receipt became `MOVED`, nothing was reclaimed, and no claim helped.

**Cause.** The seal replaced the last copy of the state by a tombstone, and released the block with the order.

**Fix.** Under rules version 3 an open export stores its order's summary, and the seal copies that and the states to `sealed_exports`. A pinned block would not do,
because pins end at a size limit. For an export of earlier rules the pin stays. The command also takes preimages from other ledgers' archives, and matches claimed states with archived
orders. It refuses to seal while a ledger on rules version 2 has a pruned archive.

The new simulator run found a related gap: when an order *from* the retired ledger was refused or undecided and every archive had pruned it, no proof had its
preimage. An order file is now accepted as a claim. Under rules version 3 [the issuer keeps that preimage](new-pruned-preimages.md).

**Sources on rules version 2** delete the state at the seal, and their execution cannot change. But the command decides when the first seal happens. It sealed without a complete copy in
three cases: with `--force`; while the source was down, which then got the seal from another ledger; and if an order was exported after the copy. Now it needs every remaining ledger's answer. At such a
source it declares the ledger faulty, lists the `OUTGOING` receipts, and finds each one's order. If one is missing, nothing is sealed. The retired ledger has no part in that. A remaining ledger
that prevents it can be retired next, because the profile already has the first retirement.

**What remains** is the loss of that profile between the seal and the reclaim, if the source and the issuer also prune the order meanwhile. The seal has then happened, and only the holder's order file has the state.
The command then exited with 0. It now saves a file for every such source, also without exports, and stops before any `Reclaim` if the file of a pruned one is missing (`checkExportCopies`). `--ignore-lost-exports` overrides that.
It cannot recover the state: no party has it any more, and a ledger on rules version 2 has no table that could hold a second copy. Refusing all seals under those rules would end retirements in networks that have not upgraded.
The digest stays registered, so the order file still helps later. `TestRetirementReclaimsNothingWithoutTheCopyOfOpenExports` shows the stop, and `TestRetirementReturnsAnOpenExportWhoseCopyIsLost` is expected to fail.
The stop also affects a repetition after an earlier release has sealed, and one in a new profile when no export was open.

**Cost.** Each export to another ledger hashes its items once more and stores about 50 bytes plus its reference until it is decided. This was not timed. Sealed exports are kept for good.
While a remaining ledger is down, no ledger seals; the others used to, although the command failed.

**Tests.** `TestRetirementReturnsOutgoingReceiptsThatEveryArchiveHasPruned`, `TestRetirementReturnsAPrunedReceiptThatEarlierRulesExported`, `TestHonestRetirementSeeds`,
`TestForcedRetirementSealsNothingIfAnOpenOrderIsPruned`, `TestRetirementSealsNothingWhileASourceIsDown`, `TestSourceOpensNoExportAfterTheCopy`.

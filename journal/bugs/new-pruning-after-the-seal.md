# A ledger on rules version 2 pruned an OUTGOING receipt after the seal

**Found by** an independent check of retirement beside the released binaries. After an interrupted run, the next one reclaimed nothing, and the metal was gone.

**Cause.** The command refused to seal only if such a ledger had pruned already. But the open export itself had pinned the archive, and the seal released the pin.

**Fix.** Before the seal, the command copies that ledger's open exports from its archive to the profile. A run in a profile without that copy [stops](b010-seal-keeps-exports.md).

**Cost.** One more read of each archive on rules version 2.

**Test.** `TestRetirementReturnsAReceiptThatEarlierRulesPruneAfterTheSeal`.

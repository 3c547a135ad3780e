# B50: another ledger made a slow follower exit as diverged

**Found by** an independent test of storage.

**Symptom.** A follower with a slow disk exited with "replica disagrees with a certified header" when another ledger sent Exports with an invalid signature.

**Cause.** With two certificates in one round, `DecodeAhead` replaced the inputs of the partly checked block. The new inputs listed no skipped signature, so the block was not executed again.

**Fix.** `DecodeAhead` keeps the inputs that a block already has.

**Tests.** `TestDecodeAheadKeepsInputsOfPartialCheck`.

**Cost.** None.

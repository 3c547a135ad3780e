# Replaced keys of one ledger could get another disputed there

**Found by** an independent test of the `Contradiction` request.

**Cause.** A ledger took any event under any of its key epochs for its own.

**Fix.** The witness must be of the current epoch. Cost: a split or merge from before a key change is no witness any more.

**Test.** The ledger script `contradiction_under_replaced_keys`.

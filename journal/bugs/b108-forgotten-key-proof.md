# B108: a forgotten key proof could halt a ledger

**Found by** a review of the manual.

**Symptom.** A replica that started with a new key, an empty data directory and no key proof could not tell its peers why that key was valid.

**Cause.** Only the operator put the proof outside the data directory.

**Fix.** Each replica saves the proof beside its high-water mark when it learns of a key change, and loads it at its start.

**Cost.** One more small file. A replica that never saw the change still needs the operator's proof or a peer.

**Test.** `TestFaultScenarios/key_proof`.

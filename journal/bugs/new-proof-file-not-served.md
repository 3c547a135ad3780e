# The gateway did not serve a proof that it had written to a file

**Found by** an independent test of the gateway.

**Symptom.** While its store was unavailable, a gateway answered `SAVED` and wrote the proof to a file. Once the destination was down, a retry
stayed `PENDING` and the buyer got no proof.

**Cause.** Lookups read only the store and the ledger.

**Fix.** For a stored request without an outcome, the gateway reads the proof file first. Cost: one failed file lookup per ledger for such a retry.

**Test.** `TestWithLedger/proof_file_needs_no_ledger`.

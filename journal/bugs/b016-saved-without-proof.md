# The gateway answered SAVED without storing the proof

Found by an independent test of the gateway. After a restart, `GET /orders/{id}` reported the gateway's own order as `SAVED` and kept
nothing.

**Cause.** Only submissions stored outcomes, and they only counted a failed write.

**Fix.** Every path stores through one function, and a `PENDING` order without a key is stored too. If the store fails, the proof goes to a
file; if that fails, the answer is `PENDING`.

**Cost and limits.** A saved trade is `PENDING` while the gateway cannot write. An order without a key is unknown to the store if the
gateway was killed before any answer.

**Tests.** `TestWithLedger/lookup_stores_proof`, `TestWithLedger/proof_without_store`.

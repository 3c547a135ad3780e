# A retirement ignored a true statement that it could not verify

**Found by** a tester of the operator's tools, by reading. Reproduced in tests.

**Symptom.** The run undid a sale, or half-applied a swap, and exited with 0.

| Cause | Fix |
|---|---|
| `VerifyRecord` took the last error of three replicas. One liar's invalid proof after two other errors refuted the record, and the fourth replica was not asked. | All four are asked. One valid proof proves the record, and two invalid ones refute it. Otherwise the run stops. |
| After `revoke-authority-keys`, an earlier run's relay counted as a forgery. | The run holds the order and all stranded receipts, until a claim or `--undecided return`. |
| A record that was pruned between the search and its proof held an order only if it was a `Settle`. | The same hold. |

A revoked key's relay is not accepted, because a thief of that key and one dishonest ledger could then settle any undecided order.

**Cost.** The authority may have to supply an earlier run's claim again. A dishonest ledger can force `--undecided return`, as it could by claiming to prune.

**What remains.** A later run cannot see the pruned record. If the authority repeats the command without the named order's proof, the result is that of a record pruned before the first run.

**Tests.** `TestOneReplicaCannotRefuteARecord`, `TestRetirementHoldsASwapThatARevokedKeyHasRelayed`, `TestRetirementHoldsASaleWhoseExportIsPrunedBeforeItsProof`.

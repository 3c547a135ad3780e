# An applied claim stopped later retirement runs

**Found by** an independent test of [the fix that keeps claims](new-held-run-deletes-claims.md).

**Symptom.** A run applied a claim, reclaimed its outputs and held another order. The issuer pruned. Every later run exited with 1: "1 claims neither apply nor have been applied".

**Cause.** Those runs load the claim's copy. `findAppliedTrades` needs a record or an output at the issuer, and both were gone.

**Fix.** A run that finishes its reclaims adds the order IDs of its applied trades to the profile's `retirements/claims/applied.json`. Later runs do not report those as unapplied,
whether they come from a copy or from `--claim`. The copies stay, and the file changes no relay.

**Limit.** Another profile lacks the file, and an interrupted run does not write it. After pruning, the authority then omits the named claim or deletes its copy, as before.

**Test.** `TestClaimThatAnEarlierRunAppliedStopsNoRunAfterPruning`.

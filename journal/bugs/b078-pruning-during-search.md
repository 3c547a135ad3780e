# B78: a retirement failed whenever a ledger pruned

**Found by** an independent test of retirement. 13 of 16 runs ended with "history is pruned", after the seal.

**Cause.** The search fixed its lowest height at the start, and read that block last.

**Fix.** After a failed page or proof, the command asks for the first height again. If it has risen, the search continues with the upper half of the rest, so
that it outruns further pruning. One replica's claim to have pruned skips nothing.

**Cost.** A few more queries.

**Test.** `TestRetirementContinuesWhileALedgerPrunes`.

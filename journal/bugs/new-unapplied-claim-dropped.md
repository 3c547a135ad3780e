# Retiring a second ledger dropped the claim for which the first retirement had stopped

**Found by** an independent test of the operator's tools.

**Symptom.** `ledger retire 1` stopped, because a claim needed the proof of an earlier trade. `ledger retire 2` then reclaimed that receipt for its seller.

**Cause.** The stopped run deleted its copy of the claim, but kept the record that ledger 1 awaits no more claims.

**Fix.** The run first defers all retired ledgers. Deferring only the claim's ledger was not enough: a second independent test put the earlier trade at another one. A run that holds orders also defers their ledgers before it deletes any copy.

**Cost.** That ledger's metal waits until the command is repeated for it.

**Test.** `TestUnappliedClaimDefersTheLedgersOfItsEarlierTrades`, and `TestRunForAnotherLedgerHasTheClaimsOrDefers`, whose case `after an unapplied claim` had expected no deferral.

# Retiring a second ledger discarded its own claims, and a hold

**Found by** an independent check of the fix for unfinished runs. `retire F` failed because G was dead too, and said that it kept the claims.
`retire G` then undid a claimed sale at G, and returned the sales at F that `--undecided hold` was to keep.

**Cause.** The profile kept only the claims of retired ledgers, and recorded a hold only after a complete run.

**Fix.** It keeps every claim, and records the hold before the seal.

**Cost.** One synced write for each claim of another ledger.

**Tests.** `TestFailedRunKeepsTheClaimsOfTheLedgerThatIsRetiredNext`, `TestInterruptedRunThatHoldsOrdersDefersItsLedger`.

# A search ignored `fail_fast`

**Found by** an independent test of the gateway. The page of a split receipt loaded for 45 s while a former controller was down.

**Cause.** The search repeated until its timeout to hear from the ledger that it had already skipped.

**Fix.** It ends with the same error at once.

**Test.** `TestFailFastEndsASearchThatNeedsALedgerThatIsDown`.

# B107: reads of a ledger that is down use up the limits for all ledgers (open)

**Found by** a review of the journal. It was not shown on real processes.

**Symptom.** With `MaxInFlight` reads waiting for one ledger, a query of another fails with `ErrOverloaded`.

**Cause.** All ledgers share one counter.

**State.** No fix was attempted.

**Test.** `TestReadsOfASilentLedgerLeaveRoomForOthers` is expected to fail.

# B107: reads of a ledger that was down used up the limits for all ledgers

**Found by** a review of the journal. It was not shown on real processes.

**Symptom.** With `MaxInFlight` reads waiting for one ledger, a query of another failed with `ErrOverloaded`. The gateway's request slots filled likewise.

**Cause.** All ledgers shared one counter, and a read waits for its timeout.

**Fix.** In the SDK, the reads and queries of one ledger get no more slots than remain free. The gateway cannot know a request's ledgers in advance. Once half of its read or
write slots are taken, further requests run as with `fail_fast`, which now also takes a ledger that has missed a poll for down without a further wait.

**Cost.** One ledger's reads get at most half of `MaxInFlight`. A congested gateway answers 503 where it would have waited for a ledger to return.

**Tests.** `TestReadsOfASilentLedgerLeaveRoomForOthers`, `TestRequestsForLedgerThatIsDownLeaveHalfOfTheSlots`.

# Sales that waited for an issuer that was down took all of a gateway's slots

**Found by** a tester of the B84 fix, on real replicas. After 4,200 lookups of one such sale, an unrelated read got status 429. Behind 17,000 such sales in a file, an unrelated trade waited 45 s.

**Cause.** The wait for the issuers ignored `WithFailFast`, on which a congested gateway relies. A trade file never used it.

**Fix.** Under `WithFailFast`, a sale is `PENDING` as soon as it needs a ledger that is down. A fast sale still waits for its sources. In a file with more trades than slots, those that start past half of the slots wait in that way.

**Cost.** Such a trade is `PENDING`, and its dependents are `SKIPPED`, even if the issuer would have returned within the timeout.

**Tests.** `TestFailFastEndsTheWaitOfASaleOnlyIfItNeedsAnIssuerThatIsDown`, `TestOnlyAFileWithQueuedTradesIsCongested`.

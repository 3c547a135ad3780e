# A file of baskets did not settle while a former controller was down

- **Found by** an independent test of trade files during outages.
- **Symptom.** 40,000 receipts had gone from A through B to C, and B was down. Each send of a file of 400 baskets saved 8. The others failed with
  "no issuer confirms", which was false.
- **Cause.** The search checked each receipt with one query of A's archive. All trades shared that rate, so all timed out with a part done.
- **Fix.** If A is the issuer, its registry suffices. Otherwise the archive and registry queries of the oldest search go first, so that finished work
  becomes settled trades. A search that runs out of time says so.
- **Result.** The file settles in 4 to 11 s. If A is not the issuer, each send with the default `timeout` saves about 200 baskets.
- **Tests.** `TestIssuersOwnExportNeedsNoArchiveQuery`, `TestConcurrentBasketSearchesFinishInTurn`, `TestSearchSemaphoreServesOldestUncanceledSearch`.
- **Open.** A trade's timeout includes its wait behind the file's other trades. `TestTradesOfOneFileDoNotTimeOutTogether` is expected to fail.

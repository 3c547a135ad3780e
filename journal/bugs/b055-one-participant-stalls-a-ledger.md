# B55: one participant's large queries or invalid signatures delayed everyone

**Found by** an independent test of the input guards, and one of the protocol.

**Symptom.** A repeated `keys` query of 16 MiB, or 200 orders with 1,024 invalid signatures each, raised other clients' median latency to 5 to 10 s.

**Cause.** Query bodies had no limit and are decoded on the event loop. All arrivals were verified as one batch, and invalid ones never formed the queue that starts shedding.

**Fix.** Each kind of query has a size limit, checked first. A verification batch takes at most 512 KiB of each sender. A certificate whose invalid requests pass a budget is shed unverified.

**Tests.** `TestLargeQueryIsRefusedBeforeDecoding`, `TestInvalidRequestsDelayOthersByOneBoundedBatch`.

**Cost.** A client that sends over 1 MiB of invalid requests has its valid ones shed too, until the budget refills. One map update per arrival.

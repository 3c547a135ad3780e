# Reads never finished if their answers needed over a second

- **Found by** an independent test of the clients behind a rate-limited link.
- **Symptom.** `holdings` of 30,000 receipts failed at 10 Mbit/s, and a `transfer` of 1,000 at 1 Mbit/s, with "no answer" from healthy ledgers.
- **Cause.** The client sent all batches of a read at once, and repeated each after 1 s. The late answers filled the link and were discarded, so they
  never raised the timeout.
- **Fix.** A window per ledger bounds the IDs in flight to about 0.5 s of answers. A batch that a quorum has received waits 10 s for its first answer,
  and three times the latest answer's latency for the next. A lying replica can answer at once, so each failed ordered read also doubles the timeouts.
  A canceled call no longer makes the client repeat the other entries of its batch.
- **Cost.** A client's first large read takes one more round trip for each factor of 4 above 1,024 IDs. `BenchmarkRead` was about 15% slower on a loaded machine.
- **Tests.** `TestReadOverSlowLinkIsNotRepeated`, `TestReadBehindFullWindowEndsWithItsContext`, `TestReadWindowFollowsLinkRate`,
  `TestFastLiarDoesNotStallReadOverSlowLink`.

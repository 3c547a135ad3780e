# A history below the limit omitted events without saying so

**Found by** an independent test of the gateway. A receipt merged from 27,000 pieces showed 91,573 of its 97,309 events, with `truncated: false`.

**Cause.** A ledger is read in chunks of 256 IDs, until 100,000 events. That count included an event once per chunk that it concerns, but `truncated` came from the distinct events.

**Fix.** The read counts distinct events, and itself reports whether it has omitted any.

**Test.** `TestEventOfSeveralChunksCountsOnceTowardsTheHistoryLimit`.

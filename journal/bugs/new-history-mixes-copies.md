# After a retirement, a history mixed the two copies of a receipt

**Found by** an independent test of the clients.

**Symptom.** The history of the real copy ended with the void copy's settlement, and the console named that copy's owner.

**Cause.** Where a trail meets a retired ledger, the client reads the ID at all others, and kept every event.

**Fix.** Events are grouped into linked segments. A segment stays only if it can precede or follow that of the requested copy.

The first version of this fix dropped all but one issuer's reclaim of a merged receipt; `TestRetirement` showed that, and they now share a segment.

**Test.** `TestHistoryThroughARetiredLedgerFollowsOneCopy`, `TestGetHistoryOmitsTheOtherCopyFromARetiredLedger`. They fail without the filter and without its call. The tester's script failed before the fix and passes with it.

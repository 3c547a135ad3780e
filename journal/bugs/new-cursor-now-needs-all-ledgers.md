# `cursor=now` gets 503 while a ledger is down (open)

**Found by** an independent test. Existing cursors keep working, and nothing is lost.

**Cause.** The cursor is each ledger's present height, which a ledger that is down cannot report.

Two designs were rejected without being built. Taking the height at the ledger's first answer silently omits its events before that poll.
Reading from its first block and dropping events by time fails with `pruned` on a pruning ledger, and depends on the clocks. A fix needs a query
for the height at a time.

**Test.** `TestRestartedGatewayWhileOneLedgerIsDown/feed_from_now` is expected to fail.

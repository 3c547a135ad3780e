# `TestFindReceipts` failed under CPU load

**Found by** a developer's test run: a search returned `OUTGOING` instead of `ACTIVE`. Pausing the test process for 1.6 s at a time reproduces it.

**Cause.** By design, a search waits 1.5 s for the remaining ledgers and then lists them as unavailable. The test assumed that all three finish their TLS handshakes and answer within that time.

**Fix.** The test connects first. If none of its ledgers is down, it extends the client's grace periods to a minute. Its expected results are unchanged.

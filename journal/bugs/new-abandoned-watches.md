# Abandoned watches filled a client's quota

Found by an independent test of the clients. With sales pending for a stopped issuer, a healthy ledger shed all orders of the gateway.

- **Cause:** Each repeated watch added a waiter until the deadline.
- **Fix:** A replica keeps one waiter per stream and tag, and four per stream and request; the oldest gets `UNAVAILABLE`. Watches of many distinct IDs are [canceled](new-abandoned-queries.md).
- **Cost:** More than four concurrent watches of one order on one client take turns, and can end a backoff later.
- **Test:** `TestRepeatedWatchesHoldBoundedMemory`

# The proof of a much-traded basket was "pruned"

Found by an independent test of the clients. After 56 sales of 1,024 receipts, `order proof` reported a complete archive as pruned.

- **Cause:** The SDK read the inputs' history oldest first, and stopped silently at 100,000 events.
- **Fix:** It reads growing ranges backward from the export until it has each input's state, without an event limit.
- **Cost:** About ten queries for a state that is a million blocks old.
- **Test:** `TestFetchedTradeProofVerifies`

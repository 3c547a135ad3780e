# The proof of a saved swap was not found

Found by an independent test of the clients. `order proof` failed with "ledger lacks the signature".

- **Cause:** A source that had committed another source's `Export` first returned the order without signatures, and the SDK gave up at that source.
- **Fix:** `FindRequest` prefers a client's request in any block; this half has no unit test. The SDK collects signatures from all sources.
- **Cost:** A lookup may read further blocks of the order.
- **Test:** `TestFetchedTradeProofVerifies`

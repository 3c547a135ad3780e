# A participant's history replaced a real receipt's origin by a forgery

**Found by** an independent test of the core. It was a regression of [the earlier fix](new-history-mixes-a-forgery.md).

**Symptom.** A real receipt and a forgery of the same ID and version were both split at one ledger. With a participant's certificate, the history of a real part had no issuance and began
with the forgery's arrival. With any certificate, a merge of a real and a forged part lacked one of the two lineages.

**Cause.** The client indexed consumed assets by order ID. Replicas withhold that ID from participants, so the second split overwrote the first. The search for ancestors also overwrote the asset of an ID that it reached twice.

**Fix.** A settlement's inputs are indexed by event, and the assets of an ancestor's ID accumulate. An export without an order ID belongs to every asset that was settled at its destination,
was returned, or has no known outcome. Within one ledger, the export's height must match too.

**Tests.** `TestHistorySeparatesAForgeryWithoutOrderIDs`, `TestHistorySeparatesLocalExportsWithoutOrderIDs`, `TestHistoryOfAMergeKeepsBothAssetsOfOneID`.

**Left.** Without order IDs, an `exported` event that fits both records appears in both histories, as when both went to the same other ledger. `TestHistorySeparatesExportsToOneLedgerWithoutOrderIDs` is expected to fail.

# B65: a basket could not be sold while a former controller was down

**Found by** an independent test of the clients. The search for 1,024 receipts with 200 earlier hops timed out, and blamed their issuer.

**Cause.** To compare kind and backing with those of the export to the stopped ledger, the search read each receipt's whole history at the exporter.

**Fix.** Neither changes under one ID, so the exporter's first block with the receipt suffices. The whole history is read only if that state differs, or the exporter has
several records of the ID. Comparing the tombstone's variant was tried first, but a read contains it only if there are several records.

**Cost.** One more query before a record is rejected.

**Test.** `TestSearchDuringOutageReadsOneBlockOfHistory`.

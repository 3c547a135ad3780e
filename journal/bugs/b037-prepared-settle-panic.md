# B37: partial exports panicked an honest issuer

- **Found by** an independent test of labels and detection.
- **Symptom.** 205 partial `Export`s of one oversized order stopped all four replicas, again at each restart.
- **Cause.** Each part was valid, and was appended to the order's one prepared `Settle`, past the table's limit of 16 MiB.
- **Fix.** The record holds at most 1,024 outputs, and further steps apply one by one. Rules version 2 gets the table's limit, past which no block has committed.
  The other blob records of the ledger hold one message or request (at most 7 MiB), one order's inputs (bounded by `labels_too_large`), or a capped list.
- **Cost.** None for valid orders.
- **Tests.** `TestPartialExportsOfAnOversizedOrderApply`.
  Seeds draw it as `partial_exports`, with up to four items. That passes the new limit; 205 items made the seeds need 12 GB.

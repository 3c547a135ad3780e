# `ErrOverloaded` for an order that had an effect

Found by an independent test of recorded histories. An order inside one ledger was shed once, admitted, and expired. The SDK reported it as never admitted.

- **Cause:** A watch answered `NotFound` between the deadline and the refusal.
- **Fix:** The watch of an order that the ledger exported to itself waits for the outcome. An archive search that finds only that export answers `UNAVAILABLE`.
- **Cost:** The answer waits for the refusal. Replicas need the new binary.
- **Test:** `TestExportToOwnLedgerIsNotReportedAsUnrecorded`

The script exits with 2 if its set-up fails. It needs a replica to shed an order, which depends on how fast the machine drains 600 large splits, and a restoration within 3 s.

# `ErrOverloaded` for an order that had an effect

Found by an independent test of recorded histories. An order inside one ledger was shed once, admitted, and expired. The SDK reported it as never admitted.

- **Cause:** A watch answered `NotFound` between the deadline and the refusal.
- **Fix:** The watch of an order that the ledger exported to itself waits for the outcome. An archive search that finds only that export answers `UNAVAILABLE`.
- **Cost:** The answer waits for the refusal. Replicas need the new binary.
- **Test:** `TestExportToOwnLedgerIsNotReportedAsUnrecorded`

# A retirement's dry run listed receipts that had left

Found by a review of the retirement command, and shown in tests of the ledger package. A receipt left the ledger while its channel to the issuer was cut. The dry run
promised it to its earlier owner, and the retirement then reclaimed nothing for it.

- **Cause:** The issuer parks the next ledger's `Settle` or `Restore` until the retired ledger's statement is relayed. A dry run only plans that relay.
- **Fix:** The dry run asks each remaining destination whether it has settled the order, and looks for the `Return` in each remaining source's archive.
  It follows a receipt that came back under the same ID (`retirement/estimate.go`).
- **Limit:** It omits a part of such a receipt that was split off elsewhere and then sent back. In 267 random schedules without liars, the estimated count was wrong once, by one receipt too few.
  Before, it was wrong in 14 of 134.
- **Tests:** `TestRetirementEstimateOmitsAReceiptThatHasLeft`, `TestRetirementEstimateOmitsAReceiptThatWasReturned`

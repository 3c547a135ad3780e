# After a late Dispute and a pause, an order waited for a stopped issuer until its deadline

- **Found by** an independent test of [an earlier fix](new-missed-dispute-delays-real-receipts.md), which paused the destination for 8 s.
- **Cause.** The order was evaluated once, after 15 s. The pause had extended the issuer's timeout, so it was not yet unresponsive.
- **Fix.** While the order still waits for that issuer, the `Probe` and the evaluation repeat every 5 s.
- **Cost.** One evaluation per 5 s and such order, within the block's work budget.
- **Test.** The last part of ledger script `missed_dispute_delays_no_real_receipt`.

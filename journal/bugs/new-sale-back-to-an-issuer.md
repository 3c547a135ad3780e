# A `fast` sale back to one of two issuers was `SAVED` too early

**Found by** an independent test on real replicas. While issuer 0 was down, a receipt of issuers 0 and 1 moved from ledger 3 through 1 to 2, and was sold back to 1. The sale was `SAVED`.
After the retirement of ledgers 1 and 3, the seller got issuer 0's metal.

**Cause.** The client derives from the label which earlier ledgers have statements that an issuer needs. It exempted an issuer that is the destination, and ignored all edges into the destination.

**Fix.** It ignores only the edges from the order's sources. A destination that is one of several issuers is exempt only if the other issuer is the source.

**Cost.** The label does not show whether that issuer has held the receipt before. So while another issuer is down, such a sale needs a source that is up, on rules version 3, and had the input confirmed.

**Test.** `TestSaleRouteHasTheEarlierLedgersOfAReceiptThatReturns`.

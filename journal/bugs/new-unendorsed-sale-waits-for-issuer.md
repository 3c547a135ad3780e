# A `fast` sale of a confirmed receipt waited for its issuer

**Found by** an independent test of the [B84](b084-sale-without-claim.md) fix. Under manual endorsement, a confirmed receipt that had come from a third ledger was sold while its issuer was down. The sale was `PENDING`.

**Cause.** The client saw the third ledger in the label, and nothing showed that the issuer already had that ledger's statements.

**Fix.** From rules version 3, a spare bit of the source's tombstone records that the input was confirmed. The client reads it with the new query `confirmed-inputs`, only if the issuer is down or late.

**Cost.** One more query for such a sale. Without the trade's proof, it is `PENDING` until the issuer is back if the source goes down too, or the receipt returns there and replaces the tombstone.
A source on earlier rules has no such bit.

**Tests.** `TestFastSaleOfAConfirmedUnendorsedReceiptNeedsNoIssuer`. Expected to fail: `TestValidSaleIsNotPending`.

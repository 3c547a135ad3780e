# A feed gave access to other owners' reclaimed receipts

**Found by** an independent test of the operator's tools. `order status` with the ID in a `reclaimed` event listed up to 1,024 receipts.

**Cause.** The feed cleared the request's ID only for issuances.

**Fix.** It clears it for reclaims too, so these events have no `order_id`.

**Test.** `TestFeedOmitsTheIDOfAReclaimRequest`.

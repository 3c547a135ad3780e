# Over a slow link, a listing delayed a gateway's sales

**Found by** an independent test of a gateway behind 2 Mbit/s. While it listed 45,000 receipts, a sale took 35 s.

**Cause.** The reads of a ledger waited in one queue, so a sale's single ID waited behind all IDs of the listing.

**Fix.** Calls of 64 or more IDs have a queue of their own. It gets what the other reads leave of the read window, but at least half.
A basket of that size then still waited for the listing, so calls with more IDs than any order have a third queue, under the same rule.

**Cost.** Beside sales and baskets, a listing gets a quarter of the window. A sale still takes seconds on a full link.

**Tests.** `TestSmallReadOvertakesQueuedBulkRead`, `TestBasketReadOvertakesQueuedBulkRead`.

# After a retirement, a feed had a gap without a marker

**Found by** an independent test. An owner sold a receipt inside a ledger that was retired before the next read. The feed looked complete, and never showed the sale.

**Cause.** The gateway follows and searches only the remaining ledgers, and did not say so.

**Fix.** Feed pages and warrant searches have `retired_ledgers`, as histories do. The events themselves existed only at the retired ledger. **Cost.** One more field.

**Test.** `TestFeedAndWarrantSearchNameRetiredLedgers`.

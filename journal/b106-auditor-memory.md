# B106: an auditor's memory still grew after an hour

**Found by** a review of the journal: 5.5 GiB after an hour at the peak. **Not reproduced, and not changed.**

By reading, the tables of receipts, orders and paths are bounded by count. The default bound is reached only after 20 million receipts have moved,
for which the manual gives 13 GiB, so growth at 5.5 GiB is expected. No run has shown that it stops there.

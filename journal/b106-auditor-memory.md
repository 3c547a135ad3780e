# B106: an auditor's memory still grew after an hour

**Found by** a review of the journal: 5.5 GiB after an hour at the peak. **Not reproduced, and not changed.**

The tables of receipts, orders and paths are bounded by count. They fill up to `--max-receipts`, by default 40 million, so growth at 5.5 GiB is expected.

An independent check fed 9 million moves of 3 million receipts to those tables alone, with a bound of 400,000. The live heap reached 120 MiB once the
table of orders was full too, and stayed there. At about 140 bytes per receipt, the default bound gives 5 to 6 GiB, or twice that before a collection.
The manual says 13 GiB. No auditor process has been run up to the default bound.

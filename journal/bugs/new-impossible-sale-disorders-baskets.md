# One impossible sale made shuffled baskets run in a wrong order

**Found by** an independent test of the gateway. With a double sale of an unrelated receipt, 8 of 30 files saved only some of their ten valid baskets.

**Cause.** One flag for the whole file said whether every sale is possible. Without it, the search for an order never ran.

**Fix.** Each group of connected trades is decided alone. Its search omits the sales outside a receipt's trail and the trades that need their outputs, which run last.

**Cost.** A group without an impossible sale and without an order now rejects the file, whatever the other groups hold.

**Open.** An impossible trade that fits into a trail can displace a valid one there. The search then omits the wrong trade, and valid trades can fail.

**Failed attempt.** A second search omitted each trade in turn, the last line first. Three variants ran on 1,000 shuffled files with 3 receipts, 15 valid trades and one further basket:

| Omits | Files with more than one failed trade | Files that became worse |
|---|---|---|
| No second search | 820 | |
| Only a trade that has no position yet | 769 | 2 |
| Any trade | 737 | 3 |
| Any trade, and infers the first holders again | 253 | 28 |

With a further single sale instead, up to 87 became worse. The last two variants also ran the second sale of a receipt before the first in an ordered file, because more trades
depended on it. That delivers to the wrong buyer, while a failed trade is reported and can be sent again. All three were reverted. A shuffled file does not say which of two competing trades is the mistake.

**Tests.** `TestImpossibleSaleDoesNotDisorderBaskets`. `TestImpossibleSaleInsideATrailDoesNotDisorderBaskets` is expected to fail.

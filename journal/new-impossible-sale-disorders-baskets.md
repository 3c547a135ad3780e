# One impossible sale made shuffled baskets run in a wrong order

**Found by** an independent test of the gateway. With a double sale of an unrelated receipt, 8 of 30 files saved only some of their ten valid baskets.

**Cause.** One flag for the whole file said whether every sale is possible. Without it, the search for an order never ran.

**Fix.** Each group of connected trades is decided alone. Its search omits the sales outside a receipt's trail and the trades that need their outputs, which run last.

**Cost.** A group without an impossible sale and without an order now rejects the file, whatever the other groups hold.

**Open.** An impossible trade that fits into a trail can displace a valid one there. The search then omits the wrong trade, and valid trades can fail.

**Tests.** `TestImpossibleSaleDoesNotDisorderBaskets`. `TestImpossibleSaleInsideATrailDoesNotDisorderBaskets` is expected to fail.

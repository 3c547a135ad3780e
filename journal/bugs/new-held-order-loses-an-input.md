# A retirement reclaimed one input of an order that it held

**Found by** an independent test of the operator's tools.

**Symptom.** A ledger on rules version 2 saved a swap, and died before one issuer had its `Export`. `--undecided hold` reported the swap as held, but reclaimed that input. The swap's proof then no longer applied.

**Cause.** Only the order's transit digests were held. That issuer still had an earlier digest of the input.

**Two fixes were too narrow.** The first held every stranded digest with an input's ID, and a tester split the receipt first. The second also held all receipts of the input's owner, and a tester sold the receipt before the split.
Review found three more cases: an ID that only one of its issuers knows, an item that no archive has, and an input that comes from a sale which the same run returns.

**Fix.** Nothing shows which orders an issuer has missed. So if any input of a held order lacks its transit digest at any remaining issuer, the run reclaims and returns nothing (`decideUndecidedOrders`).
The exception is a wholly known `confirmed` order without a retired source, which cannot settle before every issuer has its inputs.

That also keeps the output which shows that a pruning issuer has applied a swap ([B11](b011-pruned-swap.md)). Once it was reclaimed, the order file no longer completed the swap, and a `PENDING` swap has no proof.

**Cost.** One such order delays all stranded receipts until its claim or `--undecided return`. In a network that prunes, that includes runs without `--undecided hold`, which already exited with 1.

**Tests.** `TestRetirementHoldsEveryInputOfAHeldOrder`, and the four tests after it.

## The run for a second ledger reclaimed the input

**Found by** the test of that fix. A `fast` basket went from one lost ledger to another. The run for the destination, with `--undecided hold`, failed because the source was down.
The run for the source then gave one input to the seller, and the buyer's proof never applied.

**Cause.** The first run had deferred its ledger, and `decideUndecidedOrders` skipped the orders to a deferred ledger.

**Fix.** Such an order also holds everything if an issuer lacks an input, under every `--undecided` policy. It defers no further ledger, so the run for its destination finishes both.

**Cost.** The second ledger's receipts wait for that run.

**Limit.** An order that no remaining ledger knows holds nothing, as with a single retired ledger.

**Test.** `TestRetirementHoldsEveryInputOfAnOrderToADeferredLedger`.

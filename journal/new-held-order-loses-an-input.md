# A retirement reclaimed one input of an order that it held

**Found by** an independent test of the operator's tools.

**Symptom.** A ledger on rules version 2 saved a swap, and died before one issuer had its `Export`. `--undecided hold` reported the swap as held, but reclaimed that input. The swap's proof then no longer applied.

**Cause.** Only the order's transit digests were held. That issuer still had an earlier digest of the input.

**Fix.** Every stranded digest with the ID of a held order's input is held too, unless it belongs to a sale that the run returns.
A second independent test split the receipt first, which changes its ID. So if no issuer has an input's ID, all stranded digests of its owner are held.

**Cost.** Those inputs wait for the claim, or for `--undecided return`.

**Test.** `TestRetirementHoldsEveryInputOfAHeldOrder`.

**Still open.** A third independent test sold the receipt before the split, so the stranded digest has another owner. It was run once. `TestRetirementHoldsTheParentOfAnInputUnderItsFormerOwner` is expected to fail.
Holding all stranded digests while any input is unknown to one of its issuers would cover that. It has not been tried.

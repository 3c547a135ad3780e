# Trades of one receipt ran in the wrong order

Found by an independent test of the gateway. A final sale ran before the seller's repurchase, and trades that named one receipt as `T#N` and
by its ID raced.

**Cause.** The linker took the first possible sale, and gave the two names separate chains.

**Fix.** The sales of a receipt are ordered as an Euler trail. Only each seller's last sale is held back, so trades of several receipts can
still agree. Before linking, the outputs of stored requests are computed, which joins the two names.

**Cost and limits.** The search across several receipts is greedy, so a shuffled file of baskets can be rejected although an order exists.
One more lookup per trade whose outputs are named.

**Tests.** `TestShuffledChainRunsEachSaleAfterItsPurchase`, `TestImpossibleSaleDoesNotDisplaceRepurchase`,
`TestContradictoryBasketsAreRejected`, `TestWithLedger/two_names_of_one_receipt`.

# Trades of one receipt ran in the wrong order

Found by an independent test of the gateway. A final sale ran before the seller's repurchase, and trades that named one receipt as `T#N` and
by its ID raced.

**Cause.** The linker took the first possible sale, and gave the two names separate chains.

**Fix.** The sales of a receipt are ordered as an Euler trail. Only each seller's last sale is held back, so trades of several receipts can
still agree. Before linking, the outputs of stored requests are computed, which joins the two names.

That greedy pass rejected shuffled files of baskets that have an order. A backtracking search now orders the connected trades that it leaves.
It branches only over trades that compete for a holder, and drops a choice that makes a seller unreachable.

**Cost and limits.** One more lookup per trade whose outputs are named. The search can take exponential time, so it has a limit of about a second per file.
Past it, the file is rejected before any trade starts. Random files with four owners were rejected this often:

| Receipts | Trades | Greedy pass, of 10 | With the search, of 5 |
|---|---|---|---|
| 3 | 10 | 3 | 0 |
| 5 | 30 | 10 | 0 |
| 20 | 50 | 9 | 1 |
| 20 | 100 | 10 | 5 |
| 200 | 400 | 10 | 3 |

**Tests.** `TestShuffledChainRunsEachSaleAfterItsPurchase`, `TestImpossibleSaleDoesNotDisplaceRepurchase`,
`TestContradictoryBasketsAreRejected`, `TestWithLedger/two_names_of_one_receipt`, `TestShuffledBasketsAreOrdered`, `TestSearchKeepsOutputsAndFileOrder`.
`TestManyShuffledBasketsOfFewReceiptsAreOrdered` is expected to fail.

**Later.** Two additions were tried on eight files of each size. Neither makes the search complete, so the issue stays open.

| Files ordered, by receipts and trades | 20, 70 | 20, 100 | 10, 100 | 5, 100 | 50, 200 | 200, 400 |
|---|---|---|---|---|---|---|
| Before | 7 | 0 | 0 | 7 | 0 | 4 |
| The restarts try large baskets first (kept) | 8 | 2 | 5 | 8 | 0 | 5 |
| Each step looks for trades that wait for each other | 8 | 3 | 2 | 8 | 0 | 8 |
| Both | 8 | 5 | 7 | 8 | 3 | 8 |

The second (`experiments/basket-deadlocks`) doubled the time of a rejection, and its cost per step grows with the group, so the step limit would no longer bound a large file.

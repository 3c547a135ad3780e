# B8: a refused order made later claims useless

**Found by** an independent test of retirement. After a refused transfer, a claimed sale inside the retired ledger went back to the seller.

**Cause.** A `Restore` goes only to the issuers, and the command built none. The registry never reached the version that the claim spends.

**Fix.** The command builds the `Restore`, and a retired destination's `Return`, when a claim or a later statement has the restored state. It does so only when no
settlement applies. If no archive has the refused order, its signed order file supplies the `Export`. Without that file the run stops and names the claim.

**Cost.** None for orders.

**Tests.** `TestRetirementAppliesAClaimAfterRefusedOrders`, `TestHonestRetirementSeeds`.

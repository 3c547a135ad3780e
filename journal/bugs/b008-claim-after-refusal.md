# B8: a refused order made later claims useless

**Found by** an independent test of retirement. After a refused transfer, a claimed sale inside the retired ledger went back to the seller.

**Cause.** A `Restore` goes only to the issuers, and the command built none. The registry never reached the version that the claim spends.

**Fix.** The command builds the `Restore`, and a retired destination's `Return`, when a claim or a later statement has the restored state. It does so only when no
settlement applies. If no archive has the refused order, its signed order file supplies the `Export`. Without that file the run stops and names the claim.

With default policies, rules version 3 refuses the sale that showed this while its issuer is down ([B17](b017-returned-second-copy.md)). The fix was also checked on a network that had saved it under `9fe2ba7`.

**Cost.** None for orders.

**Tests.** `TestRetirementAppliesAClaimAfterRefusedOrders`, `TestHonestRetirementSeeds`.

# A command printed `SAVED` without a stored proof

**Found by** a review of the promises ([B115](b115-contradictions.md)). With a full or read-only profile, a sale warned and exited with 0. A script then
delivered or paid without the claim that a retirement can need.

**Cause.** The failure was only a warning, so that nobody would repeat the order.

**Fix.** As at the gateway, the outcome is `PENDING` until the proof is written. Exit code 4 already means "use `order status`, do not repeat", and the text says
that the order has settled. A command also keeps a `PENDING` order in `pending/`, so `order status` writes its proof while the sources are down.

**Cost.** With a read-only profile, settled orders exit with 4.

**Limits.** Commands have no idempotency key. A repeated sale signs nothing because the seller no longer owns the input. For an order that is not in `pending/`,
such as another profile's, `order status` still only warns if it cannot get or write the proof. After pruning, `PENDING` would be permanent, and an independent test
of the first version found it so in a read-only profile.

**Test.** `TestCommandReportsNoSavedSaleWithoutItsProof`. `TestRestartedGatewayWhileOneLedgerIsDown/proof_for_another_profile` is expected to fail.

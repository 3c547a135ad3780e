# B101: a subscription outlived its signature

**Found by** a review of the journal.

**Symptom.** A client kept learning of an owner's activity after the owner's signature had expired.

**Cause.** The expiry was checked only when the owner was added.

**Fix.** The subscription ends at its first expired signature. [Connection floods](../unauthenticated-connections.md) stay open: `TestFloodClosesNoHonestHandshake` is expected to fail.

**Tests.** `TestSubscriptionEndsWithItsSignature`.

**Cost.** None.

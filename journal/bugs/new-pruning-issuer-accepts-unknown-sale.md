# A sale that a pruning issuer had never received was `SAVED`

**Found by** an independent test on real replicas. A ledger on `9fe2ba7` was cut off from an upgraded issuer that had recently pruned. A sale inside it was `SAVED`, and its retirement gave the metal to the seller.

**Cause.** The client took "no record, possibly pruned" to mean that the issuer cannot answer. An earlier release reports no channel positions, so nothing else showed the gap.

**Fix.** Such an issuer's state now decides. Its registry must lack the inputs, and it must have received messages under a header of the destination from the settling block on.
The second condition covers an input that an earlier undelivered order has produced.

**Cost.** One more registry lookup for a spent sale that its issuer may have pruned.

**Limit.** A delivery can carry the start of a long backlog under a later header. A sale further back, whose input is in that backlog too, passes both conditions until the rest arrives. This was not reproduced.

**Test.** `TestStateOfAPruningIssuerDecidesASale`.

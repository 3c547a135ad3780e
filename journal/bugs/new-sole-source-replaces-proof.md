# A sole source could replace a delivery's proof

**Found by:** a review of the fix of [B85](b085-history-of-one-replica.md). It was shown in a unit test.

**Symptom:** A lying replica could give a peer a compact block with another valid proof of the same messages, with a surplus proof, or without an oversized one.
Earlier messages could then get proofs too long to serve as evidence, the links that prove a fork could be missing, and honest replicas no longer agreed on the block.

**Cause:** The header commits to an outline of each proof, but the verifier did not compare the proofs with it.

**Fix:** Each proof must match its outline, and must be kept exactly where a compaction keeps it. A liar can still choose other signers for the same header and view.

**Cost:** None.

**Tests:** `TestOnlyTheHonestCompactFormIsProven`, `TestHonestCompactBlocksAreProven`.

# B85: history that only one replica had was never copied

**Found by:** a review of the documented limits.

**Symptom:** After three replicas had lost their archives, they never copied the fourth one's, and queries called that history pruned. This was shown in the
simulator.

**Cause:** The backfill needed two equal peers, because no header covered a compact block.

**Fix:** Under rules version 3, 24 bytes of the header's `WritesDigest` are a digest of the block without its delivery proofs and acknowledgements. A replica
accepts one peer's entry if the certificate, time, events root and that digest match, each remaining delivery proof verifies, and each delivery without a proof
leads to one with it. Whole blocks of any rules are checked against `InputsDigest`. Index keys are derived again.

**What remains:** Compact blocks of earlier rules still need two peers: their only commitment covers bytes that the compaction has deleted, so an omitted
request or message cannot be noticed. A lying sole source can still omit a delivery's hash links, or supply another valid proof of the same messages. The copy
rate is unchanged, and was not measured again.

**Cost:** A second hash of each block. Only 64 bits of the header detect a divergence between honest replicas.

**Test:** `TestHistoryOfOneReplicaIsCopied`, `TestOneReplicaCannotForgeHistory`.

# B85: history that only one replica had was never copied

**Found by:** a review of the documented limits.

**Symptom:** After three replicas had lost their archives, they never copied the fourth one's, and queries called that history pruned. This was shown in the
simulator.

**Cause:** The backfill needed two equal peers, because no header covered a compact block.

**Fix:** Under rules version 3, 24 bytes of the header's `WritesDigest` are a digest of the block with outlines in place of its delivery proofs. A replica
accepts one peer's entry if the certificate, time, events root and that digest match, each remaining delivery proof verifies and [matches its outline](new-sole-source-replaces-proof.md),
and each delivery without a proof leads to one with it. Whole blocks of any rules are checked against `InputsDigest`. Index keys are derived again.

For compact blocks of earlier rules, each replica collects a peer's signature of every window of 64 digests, and sends it with the entries if it is the only
source. Two replicas have then vouched for them, as before.

**What remains:** A window that had one copy before it could be attested, or whose holder has lost its attestation or outlived the signer's key since. An operator who
trusts that replica can restore its backup on a second one. The copy rate is unchanged.

**Under load.** At commit `7e94a48`, on 40 ledgers that were offered 30,000 transfers/s, a replica of the busiest one was wiped after about two minutes. Its `/ready` returned 200 after 43 s, and no operation failed.
The machine's disk holds about four minutes of that history.

**Argument that this part has no automatic fix.** Take an old compact block with a request that left no event, such as a repeated `Relay`. An honest holder sends it, and a
liar sends it without that request. Both have the certified events, valid deliveries and the same effect on the state. Only `InputsDigest` differs, and computing it needs the deleted proofs, whose
signers and heights no other record fixes. No other replica has a trace of the block. A requester that accepts the first therefore accepts the second, and one liar could hide evidence.
The argument fails if the deleted proofs can be reconstructed. It does not cover the events alone: they are certified, but the archive has no form for a block without its requests, and feeds,
audits and retirements would read such a block as empty.

**Cost:** A second hash of each block. Only 64 bits of the header detect a divergence between honest replicas. After an upgrade, each replica reads its old
history four times, once for itself and once for each peer, with pauses of eight times each read. Attestations take 69 bytes per 64 blocks.

**Test:** `TestHistoryOfOneReplicaIsCopied`, `TestOneReplicaCannotForgeHistory`, `TestHistoryOfEarlierRulesIsCopiedFromOneReplica`, `TestOneReplicaCannotForgeAttestedHistory`.
`TestUnattestedHistoryIsCopiedFromOneReplica` is expected to fail.

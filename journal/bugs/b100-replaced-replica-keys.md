# B100: three replaced replica keys can condemn an honest ledger

**Found by** a review of the journal and the docs. **Open** for evidence, relays and proof files. Forged deliveries are fixed.

## Evidence and key conflicts

In one run, a dishonest ledger signs a fork and then replaces its keys. In another, an honest ledger replaces its keys, and a thief later signs the same bytes with them.
A ledger that was down or is admitted later, or an offline verifier, gets the same bytes in both runs. It must accept them in the first (evidence reaches every ledger), and so does in the second.
A conflicting key change is such a fork. To refute this, name an input of that verifier that differs.

| Idea | Why it fails |
|---|---|
| Evidence expires some time after the key change | A liar escapes by changing keys and keeping a victim cut off, and the thief acts sooner. |
| Only a ledger that received the header before the change accepts it | It cannot prove that to others, since it may lie too. |
| Keys that cannot sign for past heights | They help only if old keys are erased, which is already the defence. |

The documented replacement overwrites the key file. `TestReplacedKeysForgeNoEvidence` is expected to fail.

## Forged deliveries

**Cause.** By reading, and then in a unit test: a receiver accepted new batches under any old epoch, at any time. With one lying leader there, the thief could send `Export`s and `Confirm`s in the honest ledger's name.

**Fix.** Followers reject a block with a delivery whose keys were replaced over 10 minutes before the block's time. Leaders drop one after 5 minutes. The header of the change stays valid, because an idle ledger has no later one.

**Cost.** A delivery that has been queued that long is sent again under a later header.

**Test.** `TestReplacedKeysForgeNoDelivery`.

**Left.** Relayed statements and proof files must verify under old epochs, so the thief can still forge those. `TestReplacedKeysForgeNoRelay` and `TestReplacedKeysForgeNoEventProof` are expected to fail.

## Failed attempt

A keyring rejected every certificate under keys that it knew to be replaced. The three expected failures then passed. But genuine proofs from before the change stopped verifying too:
`TestKeyEpochs` failed, and in dishonest seed 56 a client rejected an honest ledger's outcome. By reading, any ledger could also void its holders' proofs, and the evidence against it, by changing a key. It was undone.

An [independent review](../review-of-impossibility-arguments.md) named the missing input for a later theft: the authority closes an epoch with a Merkle root of its genuine headers. That is possible, and was not built.
Every proof file already issued would need a path to that root, which a ledger that has pruned its headers cannot supply. It would not stop a thief who acts before the closing.

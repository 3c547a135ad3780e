# Replaced disks dropped another ledger's latest certificate

**Found by:** an independent test of the fix for [B86](b086-reverted-and-adopted-directories.md).

**Symptom:** A ledger replaced its four disks in turn and received nothing from a sender meanwhile. The sender's machines were then reverted to images, and sold a receipt again.

**Cause:** A replica read the senders' latest deliveries from its archive only at its start. One with an empty disk installs a snapshot and copies the history later.

**Fix:** After a snapshot's installation, or a start with incomplete history, the replica reads those blocks once the archive has them.

**Cost:** One background read of at most one block per sender.

**Test:** `TestRevertedImagesGetACertificateFromCopiedHistory`.

## With pruning

The certificate of a pruned block was only in `HEADS`, which no snapshot transfer, backup or rebuild copied. A replica now asks its three peers for their certificates at each start
and after installing a snapshot, verifies them and saves them. Backups include the file. The replicated state cannot hold them, because a replay of the archive has no signatures.

Release 9fe2ba7 kept no pruned certificate. An upgraded ledger announces its rules to all others, and [their acknowledgements](new-adoption-ignores-acknowledgement.md) bring new ones.
A sender whose images are reverted before that is the case of B86 in which no party has a later certificate.

**Cost:** One small synced file per snapshot, and three requests per start. A peer of an earlier release never answers, and is asked once a second.

**Tests:** `TestRevertedImagesGetAPrunedCertificateFromReplacedDisks`, `TestRevertedImagesGetAPrunedCertificateFromRestoredBackups`, `TestExchangeSavesOnlyVerifiedHeads`.

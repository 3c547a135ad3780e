# Replaced disks dropped another ledger's latest certificate (fixed without pruning)

**Found by:** an independent test of the fix for [B86](b086-reverted-and-adopted-directories.md).

**Symptom:** A ledger replaced its four disks in turn and received nothing from a sender meanwhile. The sender's machines were then reverted to images, and sold a receipt again.

**Cause:** A replica read the senders' latest deliveries from its archive only at its start. One with an empty disk installs a snapshot and copies the history later.

**Fix:** After a snapshot's installation, or a start with incomplete history, the replica reads those blocks once the archive has them.

**Cost:** One background read of at most one block per sender.

**Test:** `TestRevertedImagesGetACertificateFromCopiedHistory`.

## What remains

If the block is pruned, the certificate is only in `HEADS`, which no snapshot transfer, backup or rebuild copies, and which release 9fe2ba7 did not write. The replica then has none
until the sender's next delivery. `TestRevertedImagesGetAPrunedCertificateFromReplacedDisks` is expected to fail. A fix needs a message in which peers supply the certificate; none was attempted.

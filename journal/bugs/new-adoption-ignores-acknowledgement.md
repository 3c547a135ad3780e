# An adoption ignored a later block that had only acknowledged messages

**Found by** an independent test of `replica adopt` with too low a height. A saved sale was undone, and the channel from the other ledger stopped.

**Cause.** Only headers that delivered messages counted as known.

**Fix.** A replica keeps the certificate of every delivery, so it also stops reverted images. A first fix kept only the height, in memory. Compaction removes acknowledgements,
so the certificates are [saved](new-certificate-after-replaced-disks.md#with-pruning) before each snapshot, and a start takes the later ones from the blocks that it replays.

**Test.** `TestAdoptionIsStoppedByACertificateThatOnlyAcknowledged` and `TestRevertedImagesGetACertificateThatOnlyAcknowledged`.

# B70: a stalled archive volume stopped the votes

**Found by:** an independent test of storage.

**Symptom:** While system calls on the archive volume of two replicas took 40 s, the ledger committed nothing.

**Cause:** The event loop called `statfs` on that volume four times a second.

**Fix:** One goroutine at a time measures each volume, and the loop reads the last result.

**Cost:** A shortage is noticed one check later.

**Test:** `TestStalledVolumeDelaysNeitherCallerNorOtherVolume`.

# B87: the archive cannot rebuild the state (open)

**Found by:** a review of the documented limits.

**Symptom:** After all four replicas have lost their snapshots, the ledger waits for block 1 forever, although its archive is complete. This was shown in the
simulator.

**Cause:** Execution reads each delivery's acknowledgement, size, and its certificate's height and view. A compaction deletes them, along with every delivery
that only acknowledges.

**Fix:** None yet, and none was attempted. Existing archives lack those inputs. New ones could keep them, under the header's contents digest. The replay would
then have to be a last resort, after the peers have shown that they have no snapshot.

**Cost:** Not known.

**Test:** `TestArchiveReplacesLostSnapshots` is expected to fail.

# B88: damage to the last sync erased a vote unnoticed

**Found by:** a review of the documented limits.

**Symptom:** If the power failed within a second of a sync and the disk zeroed or cut off a part of it, the replica took that for a torn tail and forgot a vote.
This was shown on the simulated file system only, because it needs a power loss.

**Cause:** Both the synced position and the high-water mark were written without a sync.

**Fix:** The mark is synced before each signature. A log that ends before it starts a recovery. Syncing the mark instead of the position also detects a volume
snapshot from just before a power loss.

**Cost:** A second sync per block, on the mark's volume, before each vote. `BenchmarkWriteMark` took 3.6 ms on an overloaded machine. The effect on throughput
was not measured.

**Test:** `TestLastSyncErasedAtPowerLossIsDetected`. `TestPowerLossKeepsMarkBound` asserted that no sync happens, and now asserts that the mark survives.

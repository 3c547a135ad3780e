# B86: reverted images and wrong commands undo saved orders (partly fixed)

**Found by:** a review of the documented limits.

**Symptom:** Replicas sign again on an older state after a revert of their machine images, after `--new-ledger` on three of them, or after `adopt` with too low
a height. During a rebuild on copies, `adopt` said to start the replicas.

**Cause:** No file on those machines shows the later state. The mark was also not synced, and `adopt` ignored an archive that was ahead of the log.

**Fix:** The mark is synced. `adopt` and `rebuild` refuse a log that ends before a kept archive. Both commands print instructions that hold for every procedure.

**Still open:** Images that are reverted with their marks, `--new-ledger` on three replicas, and a false height, whenever no reachable party has a later
certificate. The replicas then read and receive exactly what they would after a restart, a first start or a correct adoption. If no other ledger has seen the
later blocks, no protocol can tell the difference. If one has but is unreachable, only waiting for it helps, and any ledger that is down or lies could then halt
every ledger that restarts. That would break the promise that receipts which do not depend on a faulty ledger keep moving, so it was not tried.

**Cost:** That of [the synced mark](b088-erased-last-sync.md).

**Test:** `TestAdoptionRefusesLogBelowKeptArchive`, `TestRebuildRefusesArchiveAheadOfIntactDisks`. `TestRevertedMachineImagesDoNotSign` is expected to fail.

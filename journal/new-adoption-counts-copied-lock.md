# Adoption took copies of one replica's lock for the last block

**Found by** a tester of the operator's tools, by reading. Reproduced in a unit test only.

**Symptom.** One replica locks a block, and the three others commit a different one at that height and are lost. Four copies of the survivor passed `replica adopt` with the right `--height`.

**Cause.** Any lock counted toward `--height`, because a power loss can leave a reported block only as locks.

**Fix.** A lock counts only if the replica's own high-water mark reaches that height. A quorum's own locks still pass.

**Cost.** Without the marks, a directory whose last block is only locked needs a `--height` one lower. The manual says when that is safe. `promisecheck` does that for a peer's backup, after three directories have passed.

**Test.** `TestAdoptionCountsOnlyTheReplicasOwnLock`.

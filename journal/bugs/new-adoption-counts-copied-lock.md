# Adoption took copies of one replica's lock for the last block

**Found by** a tester of the operator's tools, by reading. Reproduced in a unit test only.

**Symptom.** One replica locks a block, and the three others commit a different one at that height and are lost. Four copies of the survivor passed `replica adopt` with the right `--height`.

**Cause.** Any lock counted toward `--height`, because a power loss can leave a reported block only as locks.

**Failed attempt.** In commit `cc5de6e`, a lock counted only if the replica's own high-water mark reached that height. An independent test found that the last reported block is usually only a lock after a crash
under load. The documented restore from one surviving disk was then refused in 4 of 7 rounds, and a rebuild on copies for 11 of 16 intact directories. B76's script failed too.
The operator's only way on was a lower `--height`, which has the same risk. So the check was undone.

**Open.** A fix would accept the lock with a certificate of the same block, from a proof or another ledger. That was not built. `TestAdoptionCountsOnlyTheReplicasOwnLock` is expected to fail.

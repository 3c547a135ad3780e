# B108: links too slow for a locked block halted a ledger

**Found by** a review of the journal and the manual.

**Symptom.** In the simulator, a block of 128 KiB was locked and the links then fell to 10 KB/s. Nothing committed in 9 minutes.

**Cause.** Slow start cannot shrink a locked block, and the view timeout stopped at 8 s.

**Fix.** After eight views without a commit, the timeout doubles every four views, up to 256 s. A replica counts a view if it has a lock or has seen a large block at that height.
Counting only its own lock was not enough: two replicas without the lock ended each view, and the commit took over 6 minutes.

**Cost.** After such a period, a leader that is silent but connected can keep one view for up to 256 s. Links that need longer for the block, or over 5 s for one input, still stop the ledger until they recover.

**Tests.** `TestLockedBlockCommitsOnLinksSlowerThanMaxViewTimeout`, `TestBlockLockedByTwoReplicasCommitsOnSlowLinks`.
`TestInputCommitsOnLinksThatNeedOverFiveSecondsForIt` is expected to fail.

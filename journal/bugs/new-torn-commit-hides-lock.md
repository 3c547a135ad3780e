# An interrupted write hid a synced lock

**Found by** seed 300439 of `TestPolicySeeds`. It was not shown on real processes.

**Symptom.** After its disk had been full, a replica restarted as recovering, although it had lost no synced data. Two such replicas would halt their ledger.

**Cause.** It had locked one block, and another was certified. The write ended between that block and its commit record. The restart took the later block, which has no lock,
so the directory ended before its high-water mark.

**Fix.** When the log is scanned, a block without a lock replaces another only with its commit. An independent check showed that a later commit of the locked block was then paired with the other,
so such a restart also begins a new segment. A damaged segment had [the same fault](new-salvage-hides-lock.md). **Cost.** None.

**Test.** `TestBlockWithoutItsCommitKeepsTheEarlierLock`.

# The salvage of a damaged segment hid a synced lock

**Found by** a review of [the fix for intact segments](new-torn-commit-hides-lock.md). It was not shown on real processes.

**Symptom.** After damage to an old record, and a write that ended between a certified block and its commit, the store opened with its state but without its last lock.

**Cause.** The salvage had its own copy of the log scan, which that fix had missed.

**Fix.** Both use `scanRecords`. **Cost.** A salvage verifies each block's checksum twice.

**Test.** `TestSalvageReplacesALockOnlyWithACommit`.

# B110: the search of a retirement grows with the archives (partly fixed)

**Found by** a review of the documented limits.

**Cause.** A registry holds only digests, so the command reads every archive to find their preimages. It did not save its position, so a search
that outlasted `--timeout`, or any outage, never ended.

**Fixed.** A query gets one more attempt, of a minute, per 1,024 that the run has completed. Every 64 pages, the search of each ledger saves its position and
the records that it has used (`retirement/checkpoint.go`). A repetition replays those records against the registry, and continues. It starts again if the claims or
the retired ledgers differ, if the file is damaged, or if the replay finds other digests than before.

**Cost.** A ledger that dies late in a long search is reported later. A checkpoint grows with the stranded receipts, and so does the command's memory.

**Open.** The time of a search still grows with the archives, and a relay makes its issuer's search start again. A dry run, and the search for the open exports
of a ledger on rules version 2, keep no checkpoint. Starting from the tombstones that point to the retired ledger was weighed: almost every receipt has one, and
each lookup decodes a frame. A fix needs a per-issuer index from each unconsumed digest to its block, and a migration of existing registries. It was not built.

**Tests.** `TestRetirementKeepsALongSearchThroughAnOutage`, `TestRetirementContinuesAnInterruptedSearch`, `TestRetirementIgnoresADamagedCheckpoint`. One run of 300 random
schedules, with a checkpoint after every page and interruptions at any call, passed with 3,268 restored checkpoints. `TestRetirementSearchDoesNotGrowWithUnrelatedHistory` and `TestRelayDoesNotRestartTheSearch` are expected to fail.

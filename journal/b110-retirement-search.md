# B110: the search of a retirement grows with the archives (partly fixed)

**Found by** a review of the documented limits.

**Cause.** A registry holds only digests, so the command reads every archive to find their preimages. It does not save its position.

**Fixed.** One unanswered query ended a search of any length. A query now gets one more attempt, of a minute, per 1,024 that the run has completed.
A ledger that dies late in a long search is reported that much later.

**Open, and not attempted.** An interrupted search still starts again, and its time still grows. That needs a per-issuer index from each unconsumed digest to its holder and block, which needs a migration of existing registries.

**Tests.** `TestRetirementKeepsALongSearchThroughAnOutage`. `TestRetirementSearchDoesNotGrowWithUnrelatedHistory` is expected to fail.

# B110: the search of a retirement grows with the archives (open)

**Found by** a review of the documented limits.

**Cause.** A registry holds only digests, so the command reads every archive to find their preimages. It does not save its position.

**Not attempted.** The fix is a per-issuer index from each unconsumed digest to its holder and block, which needs a migration of existing registries.

**Test.** `TestRetirementSearchDoesNotGrowWithUnrelatedHistory` is expected to fail.

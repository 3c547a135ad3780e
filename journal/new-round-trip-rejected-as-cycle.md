# A shuffled round trip was rejected as a cycle

**Found by** an independent comparison with release 9fe2ba7, which settles the file. A repurchase of `T1#1` was listed before the sale `T1`.

**Cause.** If a receipt returns to its first holder, the first line's seller counted as that holder, even if the line named another trade's output.

**Fix.** Such a line is skipped in that choice. **Cost.** None.

**Test.** `TestShuffledRoundTripFollowsItsNamedOutputs`.

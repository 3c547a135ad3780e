# A shuffled round trip was rejected as a cycle

**Found by** an independent comparison with release 9fe2ba7, which settles the file. A repurchase of `T1#1` was listed before the sale `T1`.

**Cause.** If a receipt returns to its first holder, the first line's seller counted as that holder, even if the line named another trade's output.

**Fix.** A seller with only such lines is skipped in that choice. The first version skipped each such line, and an independent test found that
it then ignored the first line's seller in 9 of 70 valid files. **Cost.** None.

**Test.** `TestShuffledRoundTripFollowsItsNamedOutputs`, `TestRoundTripStartsWithTheSellerOfItsFirstLine`.

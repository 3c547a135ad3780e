# A replica was ready before it had copied one peer's history

**Found by:** an independent test of the fix for [B85](b085-history-of-one-replica.md).

**Symptom:** A replica had lost its archive, and two peers had pruned theirs. `/ready` returned 200 for over a second before the copy from the third began.

**Cause:** Two denials and one failed round still counted as proof that no copy was possible.

**Fix:** That takes three denials, or two and failed rounds until the timeout has reached its maximum.

**Cost:** If the third peer is down or cannot prove its blocks, the replica is ready about 17 s later.

**Test:** `TestHistoryIsCopyingUntilSingleSourceHasSentIt/pruned_peer`.

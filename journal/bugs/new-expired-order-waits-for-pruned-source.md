# An expired order stayed `PENDING` for short calls if its source prunes

**Found by** an independent load test with pruning. An order that was never sent stayed `PENDING` through a minute of calls with a timeout of 4 s.

**Cause.** Once the destination has reported the expiry, a late call waits 5 s for the only source's reason of rejection. It also did so after that source had answered that its archive no longer covers the order.

**Fix.** If two of the source's replicas say so, the wait ends after 2 s. While the source is down, it still takes 5 s.

**Test.** `TestLateWatchEndsEarlyIfTheOnlySourceIsPruned`.

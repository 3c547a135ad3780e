# A certified rejection was reported as expired

Found by an independent test of the clients. After the deadline, `order status` sometimes gave `expired`, unrecorded, for an order that its source had rejected.

- **Cause:** The destination's `NotFound` answers raced the source's archive search.
- **Fix:** A watch that starts after the deadline waits up to 5 s for the only source. A source that is silent for longer still leaves `expired`.
- **Cost:** Such a watch takes 5 s while the source is down.
- **Test:** `TestLateWatchWaitsForRejectionOfOnlySource`

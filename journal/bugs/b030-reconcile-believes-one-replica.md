# B30: `reconcile` believed one lying replica

**Found by** an independent test of the input guards.

**Symptom.** One liar made it omit or invent metal, or scan without end.

**Cause.** Each pass read one replica per ledger, and passes were compared only by their differences.

**Fix.** Each scan range, event page and total needs two replicas. `status` had the same mistake, and now needs two for a backlog, a fault or a height.
A height that another ledger cites is capped at the source's own, and the scan restarts if a ledger is admitted.

**Tests.** `TestReconcileIgnoresOneLiarInEachLedger`, `TestReconcileDoesNotWaitForAnInflatedHeight`, `TestReconcileDetectsAnAdmissionDuringTheScan`, `TestOneReplicaCannotChangeTheBacklog`. Each fails with its part of the fix removed, and the bug's scripts no longer show it.

**Cost.** `reconcile` reads each ledger twice and needs its quorum. `status` shows no backlog of a ledger with one reachable replica.

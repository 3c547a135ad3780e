# B109: `/ready` was 200 while the index was rebuilt

**Found by** a review of the manual. It was not shown on real processes.

**Symptom.** An operator who waits for `/ready` between restarts can leave fewer than two replicas that answer history queries.

**Cause.** Only a metric reported the rebuild.

**Fix.** `/ready` gives 503 while the index is incomplete.

**Test.** `TestReplicaIsNotReadyWhileItRebuildsItsIndex`.

**Cost.** A rolling upgrade from b3ceb6e waits for each index.

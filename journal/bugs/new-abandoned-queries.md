# Replicas kept working for abandoned queries and watches

**Found by** independent tests of the clients, as a remainder of B66 and of the abandoned watches.

**Symptom.** A query that had timed out still used the client's budget, which its retry then waited for. Each polled order ID held memory
until its deadline, up to an hour, so polling many IDs filled the client's quota.

**Cause.** The protocol could not withdraw an entry.

**Fix.** The SDK sends a query of kind `cancel` with the entry's tag. The replica drops a waiting query, stops a running one at its next block, and removes a watch.
It also stops the queries of a closed stream. Older replicas reject the unknown kind, which the client ignores.
A watch within 30 s of its deadline stays, because it proves an expiry without the archive. So does one that is searching the archive, for the next poll.

**Cost.** One small entry per abandoned query or watch. An auditor's search for evidence is canceled only while it waits.

**Tests.** `TestAbandonedQueryIsCanceledAtReplica`, `TestAbandonedQueryReadsNoBlock`, `TestFeedReadEndsOnlyIfNoCallTakesItOver`, `TestAbandonedPollsFreeTheClientsQuota`.

# A log reader that exited or stalled stopped a service

Found by an independent test with disk and process faults. Replicas and gateways died of SIGPIPE, and a full log pipe stopped a replica's
votes (the second half of B70).

**Cause.** Go raises SIGPIPE for standard error, and the event loop wrote to it directly.

**Fix.** `replica start`, `gateway` and `audit` ignore SIGPIPE, and log through a bounded queue that drops and counts.

**Cost and limits.** A crash can lose the lines that are still queued.

**Tests.** `TestReplicaRunsWithoutLogReader`, `TestStalledOutputDropsAndCountsLines`.

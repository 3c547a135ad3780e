# B54: waiting queries and queued deliveries held many times their quota

**Found by** an independent test of the input guards.

**Symptom.** 128 waiting queries of 2 bytes held 2 GiB. A lying follower's deliveries of empty messages held 401 MiB per channel in its leader.

**Cause.** A decoded entry aliased its batch of up to 16 MiB, but was charged its own size. A delivery was charged its encoded size, while each message takes a 24-byte slice header.

**Fix.** Requests, forwards, reads and queries are copied before they are queued. Deliveries are charged their decoded size, and one over 14 MiB is dropped.

**Tests.** `TestWaitingJobsDoNotRetainTheirBatch`, `TestRequestsDoNotRetainTheirBatch`, `TestQueueChargesTheDecodedSize`.

**Cost.** One allocation and copy per request and read.

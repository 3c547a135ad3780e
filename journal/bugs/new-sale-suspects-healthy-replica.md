# Sales slowed the reads at an issuer with a paused replica

**Found by** an independent test of sales. At 10 sales/s, the median read took 134 to 157 ms instead of 20 ms.

**Cause.** A sale's registry query went to three replicas and succeeded after two answers. The client then suspected the healthy third one instead of the paused one.

**Fix.** The query goes to two replicas, and to a third only if their answers do not suffice. That case costs one more round trip.

**Test.** `TestRegistrationQueryDoesNotSuspectAHealthyReplica`.

# B56: a lying leader blocked queries on a quiet ledger

**Found by** an independent test of the input guards.

**Symptom.** The leader answered no query and sent one follower a proposal that it never completed. `holdings` and `policy show` failed.

**Cause.** Queries wait while a block is executed but uncommitted. Only a view change reverted it, and one timeout causes none.

**Fix.** A replica reverts a block without a lock when it times out, and until the next view executes a block only once it is locked. A lock needs two followers, whose timeouts change the view.
Requesting a block while queries wait would not have helped: the leader can ignore one follower.

**Tests.** `TestAbandonedProposalIsRevertedAtTheTimeout`.

**Cost.** A replica that has timed out no longer overlaps execution with the first round trip.

# B101: challenge answers escaped a limit and a check

**Found by** a review of the journal. This file covers the two parts about challenges. [Connection floods](../unauthenticated-connections.md) are open.

**Cause.** `QueryAnswer` was not classed as a search. A cached answer had the authorization of its first requester, so an unsigned challenge got the
arrival, or made a signed one get an excuse.

**Fix.** `QueryAnswer` shares a certificate's one search slot. Each challenge's signature decides its own answer, at the cost of verifying each.

**Test.** `TestOnlyASignedChallengeGetsTheCachedArrival`. The class of `QueryAnswer` has no test of its own.

# B38: a lying leader censored orders and evidence for good

**Found by** an independent test of the input guards.

**Symptom.** The leader kept 32 large reads in each follower's pool and let one expire every 3 s. An order and a declaration behind them were never committed, and the leader stayed.

**Cause.** A follower started a request's timer only when it entered the first quota of the forward window, and an expiry moved the window like a commit. The window was measured in
bytes and the quota in weight, so 11 quotas were no backlog. A follower also forwarded and timed what the leader itself had sent it.

**Fix.** The timer starts at the arrival. Until the request is in the first quota, it is postponed by the pace allowance of the quotas that commit, and by nothing else. The window is
measured in quota cost. A follower forwards no request that it has only from another replica, and forwards its own first. Ignoring the leader's requests alone was not enough,
because a colluding participant can send the same reads. A smaller window alone would have allowed twice the timeout: once in the backlog and once in the window.

**Tests.** `TestDecoysDoNotPostponeCensorshipTimeout` (33 s without the fix, limit 6 s), `TestExpiryOfEarlierRequestsDoesNotRestartTheTimer`,
`TestFollowerDoesNotForwardRequestsOfOtherReplicas`, `TestOwnRequestOvertakesLightClients`. A quarter of the seeds give their censors the behavior `decoy`.

**Cost.** A follower forwards at most about 1,500 small requests at a time instead of about 2,600. An honest leader that is slower than the pace allowance can be replaced a little earlier.

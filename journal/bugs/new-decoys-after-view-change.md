# Decoys still postponed the censorship timeout

**Found by** an independent test of the fix of B38. The simulator found the third cause.

**Symptom.** A follower sent its peers 29 MiB of replayed manifests, became the leader, and censored an issuance for 22 s. The other two causes were shown only in tests.

**Cause.** A view change made every request with a proof the replica's own, which it forwards first. A client's requests that each filled the forward window kept light clients out of it.
And a follower gave its leader the memory reserve for forwards, which exceeds a small pool.

**Fix.** A request keeps its sender across a view change. The oldest request and that of a light client enter the window alternately. Only a leader grants the reserve.

**Tests.** `TestViewChangeKeepsTheSenderOfEachRequest`, `TestRequestsThatFillTheWindowDoNotStarveLightClient`, `TestLeaderCannotFillThePoolOfAFollower`. `TestHonestRetirementSeeds` now draws small pools too.

**Cost.** One more scan of a follower's queue when it fills the window; not measured.

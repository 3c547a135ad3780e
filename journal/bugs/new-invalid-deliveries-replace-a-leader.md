# One lying replica of another ledger replaced leaders with invalid deliveries

**Found by** an independent test of the core.

**Symptom.** A replica sent 7 MB/s of unsigned deliveries, each with 570,000 empty messages, to two replicas of an honest ledger. That ledger changed views, and saved 11 issuances in 25 s instead of 400.

**Cause.** The event loop hashed every message before it checked the certificate. A failure cost the sender nothing.

**Fix.** The certificate is checked first. After an invalid or malformed delivery, or one with smaller messages than any honest ledger sends, the receiver drops
that replica's deliveries unparsed for 16 times the estimated work, at most 2 s. An unknown key epoch or ledger has no penalty. Nor has a certificate that a follower forwards, because it may know other keys than its leader.

**Cost.** An honest replica whose certificate is rejected loses about 3 ms of deliveries per small one, and sends them again.

**Tests.** `TestInvalidDeliveriesAreRateLimitedPerReplica`, `TestUnknownEpochCausesNoPenalty`.

**Left.** By reading, these have no rate limit: repeats of a valid delivery that is not obsolete, and parsing and certificate checks for a replica of the same ledger. Neither was measured.

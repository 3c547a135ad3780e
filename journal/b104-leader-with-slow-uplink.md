# B104: a leader on a slow host or uplink is not replaced (open)

**Found by** runs on several machines.

**Symptom.** In the simulator, a leader whose proposals each take 300 ms still leads after 20 s. It was not reproduced on real processes of one machine.

**Cause.** A follower times a round from the arrival of its proposal.

**State.** No fix was attempted.

**Test.** `TestLeaderWithSlowUplinkIsReplaced` is expected to fail.

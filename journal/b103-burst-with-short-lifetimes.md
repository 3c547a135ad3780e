# B103: a backlog drains very slowly (open)

**Found by** overload runs, and runs with repeated power losses.

**Symptom.** Three ledgers on one core got 200,000 transfers with a lifetime of 2 s. After 45 s, 95,000 were saved, at about 2,000/s, after 4 s in which none was.
With long lifetimes the burst takes 18 s. The power losses were not repeated.

**Cause.** In part, the SDK's window has no limit before its first outcomes, so it admits orders that expire in the queue. By the code, it also counts a recorded expiry as throughput.

**State.** No fix was attempted.

**Test.** `TestBurstIsAdmittedOnlyWithinAShortLifetime` shows the first cause in a queue model, and is expected to fail.

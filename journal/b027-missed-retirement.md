# B27: a restarted retired ledger saved void orders

**Found by** an independent test of retirement. The SDK and the command line got `SAVED` for metal that was already reclaimed.

**Cause.** Nothing told a ledger that had been down, and clients forgot a retirement when they exited.

**Fix.** Remaining replicas send the signed retirement every second, and before the gossip answer for which a starting replica waits. The retired ledger commits it, and
reports it to its clients. Under rules version 3 a block executes it before its orders. Clients keep retirements in their profile, and a repeated command reaches the retired ledger.
A ledger that reaches no other ledger cannot learn of it, so a client that knows nothing else can still get `SAVED` there.

**Cost.** Each replica dials one replica of each retired ledger, once a second at most.

**Tests.** `TestLedgerLearnsOfARetirementThatItMissed`, `TestRetirementIsKeptInTheProfile`.

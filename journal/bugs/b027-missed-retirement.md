# B27: a restarted retired ledger saved void orders

**Found by** an independent test of retirement. The SDK and the command line got `SAVED` for metal that was already reclaimed.

**Cause.** Nothing told a ledger that had been down, and clients forgot a retirement when they exited.

**Fix.** Remaining replicas send the signed retirement every second, and before the gossip answer for which a starting replica waits. The retired ledger commits it, and
reports it to its clients. Under rules version 3 a block executes it before its orders. Clients keep retirements in their profile, and a repeated command reaches the retired ledger.

A ledger that reaches no other ledger cannot learn of it, and an SDK client that talked only to that ledger still got `SAVED`. A client now asks the other ledgers first, unless one has
answered within 2 s. **No fix is possible** if it reaches none: for the client and the ledger, that is the same as an outage of all others, in which receipts that do not depend on them must keep moving.
A sale of another issuer's metal is `PENDING` even then (B84).

**Cost.** Each replica dials one replica of each retired ledger, once a second at most. A client that uses one ledger also connects to the others, and its first `SAVED` waits 3 s if all of them are down.

**Tests.** `TestLedgerLearnsOfARetirementThatItMissed`, `TestRetirementIsKeptInTheProfile`, `TestOrderAtARetiredLedgerThatIsCutOffIsNotSaved`. `TestRetiredLedgerThatStaysCutOffSavesNoOrder` is expected to fail.

## Two retired ledgers

A [review](../review-of-impossibility-arguments.md) suspected that two retired ledgers that are cut off together answer for each other. They did: a client that used only those two never asked a third.
It now connects to all ledgers at its first order, and polls them every 2 s. That order's `SAVED` waits for all, but for at most 300 ms after two have answered, as a first read does.
Test: `TestTwoRetiredLedgersDoNotConfirmEachOther`.

## Orders that keep the owner

The review is right that an order of another issuer's metal could be `PENDING` when no other ledger answers. That was not built. The client cannot tell it from an outage of that issuer in a network
of two ledgers, and the manual promises that orders within a ledger then keep settling, above all `split --by-issuer`. The void order moves no metal to another owner, and its outputs have `taint_unverified`.

# B108: a first start with clocks far ahead halted a ledger

**Found by** a review of the journal and the manual.

**Symptom.** A new ledger started with clocks a day ahead while no other ledger ran. One request made it commit that time. After the correction it refused every order as expired.

**Cause.** Block time never decreases, and a first start has no earlier time to compare with, so it trusted its clock after 2 s without a reply.

**Fix.** `replica create --new-ledger` records a time long ago, so the first start counts as a jump. Another ledger or `replica confirm-clock` must confirm it.
Letting block time fall instead could revive an order that a client has seen expire.

**Cost.** A network's first ledger waits for a second one, or for its operator.

**Still open.** A network of one ledger checks no clock, at any start. Only its operator could confirm one, after every long outage and during an upgrade from `b3ceb6e`.

**Tests.** `TestIsolatedFirstStartWithClocksAhead`. `TestLedgerRecoversFromFirstStartWithClocksAhead` has one ledger, and is expected to fail.

An [independent review](review-of-impossibility-arguments.md) has refuted at least a part of the argument that no fix is possible.

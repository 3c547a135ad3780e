# B6: retiring a running ledger undid saved orders

**Found by** an independent test of retirement. With one issuer's leader paused, 3 to 8 of about 75 saved orders were undone, and one swap was half-applied.

**Cause.** The command sealed as soon as the ledger had committed `Retire`. A seal discards the messages in transit.

**Fix.** `PrepareSeal` waits until three of the ledger's replicas report an empty outbox for each receiver, and stops after a minute. `--force` skips the wait, so a
liar cannot prevent its retirement. The same applies to a retired ledger that an earlier run left unsealed. A ledger that had committed its own retirement still settled
waiting orders and those with `allow_tainted`; under rules version 3 it refuses them. A ledger without a quorum cannot commit acknowledgements, and a
proven liar's reports mean nothing, so both get a fixed 15 s once all receivers answer.

**Cost.** The drain takes as long as the slowest receiver. Up to 5 s pass before a silent ledger counts as dead.

**Tests.** `TestRetirementDrainsARunningLedger`, `TestRetirementStopsUnlessTheLedgerIsDrained`, `TestRetiredLedgerSettlesNoOrderThatAllowsTaints`, `TestHonestRetirementSeeds`.

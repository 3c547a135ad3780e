# B45: orders with one deadline expired in one unbounded block

- **Found by** an independent test of the cross-ledger protocol.
- **Symptom.** 1,000 large waiting orders took every replica past 512 MiB, again after each restart.
- **Cause.** One block fired all due timers and built every `Return`.
- **Fix.** Each phase of a block has a work budget (`ledger/block_budget.go`). A refusal is decided at once, and its `Return`s follow as the budget allows.
- **Cost.** After a mass expiry, inputs become `ACTIVE` some blocks after their refusal.
- **Tests.** `TestOrdersWithOneDeadlineExpireInBoundedBlocks`.

# B108: a first start with clocks far ahead halted a ledger

**Found by** a review of the journal and the manual.

**Symptom.** A new ledger started with clocks a day ahead while no other ledger ran. One request made it commit that time. After the correction it refused every order as expired.

**Cause.** Block time never decreases, and a first start has no earlier time to compare with, so it trusted its clock after 2 s without a reply.

**Fix.** `replica create --new-ledger` records a time long ago, so the first start counts as a jump. Another ledger or `replica confirm-clock` must confirm it.
Letting block time fall instead could revive an order that a client has seen expire.

**Cost.** A network's first ledger waits for a second one, or for its operator.

**One ledger.** No other ledger can confirm its clocks. Its wrong block only served to prove that a client's request had expired. It now commits no first block
for deadlines that are over 10 minutes old. A review proposed `confirm-clock` instead, which would add a manual step to every such network.

**Still open.** That network is not protected if its first client's clock is as wrong, as on one machine, or at a later start. Only its operator could tell, after every long outage.

**Tests.** `TestIsolatedFirstStartWithClocksAhead`, `TestFirstStartOfOnlyLedgerWithClocksAhead`. `TestLedgerRecoversFromFirstStartWithClocksAhead` has the wrong client, and is expected to fail.

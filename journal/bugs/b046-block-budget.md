# B46: valid orders settled in a block above the frame limit

- **Found by** an independent test of storage.
- **Symptom.** A few confirmations settled 500 splits in one block with 75 MB of events.
- **Cause.** Only a block's own requests were weighed. This file covers execution, not the transfer of existing blocks.
- **Fix.** Past the budget of a phase, settlements, `Restore`s, ready parked steps and requests are left to later blocks (docs/protocol.md, "Work per block").
  A review found that the first fix had missed `Restore`s, and the orders that wait only for a `ConfirmExport`.
- **Cost.** A deferred order can expire, and a deferred request is logged again.
- **Not deferred.** The `Confirm`s of an expanded prepared `Settle` take 82 KB at most each.
  Deferring whole messages was rejected, because evidence and relays are found by the height that executed them.
- **Tests.** `TestLargeOrdersSettleInBoundedBlocks`, `TestRequestsPastTheBudgetAreLeftUndecided`, `TestParkedChainAppliesInBoundedBlocks`, `TestPendingOrdersSettleInBoundedBlocks`,
  `TestRestoresAreSentInBoundedBlocks`. `TestRequestsPastTheBlockBudgetNeedNoRetry` first passed without its fix, because its blocks took only two splits each.

# A ledger's own retirement inherited the previous block's work count

Found by an independent review of the core, and shown in a test that sets the count, not on processes. Two executions of one block had different effects.

- **Cause:** A ledger applies its own retirement before the first phase that resets the work count. The count still had the last timers of the previous block, unless the replica had loaded a snapshot or reverted a block. With about 8 MiB of `Return`s, replicas could defer different ones and diverge.
- **Fix:** Each block starts with a count of 0.
- **Cost:** None.
- **Test:** `TestOwnRetirementIgnoresTheWorkOfEarlierBlocks`

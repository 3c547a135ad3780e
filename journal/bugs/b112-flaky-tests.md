# B112: tests that failed now and then

**Found by** 12 repeated runs of the test suite.

**Symptom.** `TestOperationsOnAnAgedNetwork` failed in 4 of them with `rule overload was checked 0 times`, and in 2 of 12 later runs on 4 cores each.

**Cause.** The test was wrong. It assumed that syncs of 700 ms put the burst above any machine's capacity, but a slow sync only makes blocks larger. In one failed run
the SDK shed 81 of 35,000 orders, and none of the 240 recorded ones. The rule needs a recorded order that was shed.

**Fix.** The rates, the fault and the checks are unchanged. Before each of the last 10 recorded orders, the test fills the SDK's window with copies of one pending order.

**A second test.** `TestOverloadIsRejectedAndDrains` hung once on an overloaded machine, with all of its 83,000 requests answered. It sent only in proportion to
the accepted ones, so it waited for a response with nothing in flight. It now sends another batch in that state. Its limits and checks are unchanged.

**Still open.** Eight other tests timed out while four copies of the suite and their builds shared one machine. They are unchanged, and that cause is not established.

**Retirement seed 300279.** A relay of 144,962 bytes exceeded the 128 KiB of pending client entries that the seed draws, and got a retryable error forever. A replica with no pending entry now
accepts one of any size (`TestEntryAboveTheLimitIsAcceptedOnlyAlone`). The seed and its limit are unchanged. Production could not reach this: its limit is fixed at 64 MiB, and a relay has at most 4 MiB.

**Dishonest seed 405785.** The script of `fault_before_manifest` was wrong. A `TimeSkip` of 3 hours expired its manifest update, and it still submitted a declaration under that manifest's key, which the ledger
rightly rejected. It now repeats an expired update. No check has changed.

**A third test.** `TestOutagesAndDoubleSpendUnderRequireConfirmed` failed once on an overloaded machine. The dishonest ledger had certified a receipt without its own taint, and the client refused that proof, as
it must. The checker counted every `ErrDishonestLedger` as a violation. It now accepts one only for a proof from the dishonest ledger.

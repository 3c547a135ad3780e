# B108: a first start with clocks far ahead halts a ledger (open)

**Found by** a review of the journal and the manual.

**Symptom.** In the simulator, a ledger commits its first block with clocks a day ahead. After the correction it saves nothing.

**Cause.** Block time never decreases, and a first start without another ledger has no time to compare with.

**State.** No fix was attempted. The other triggers of this entry were not examined: a forgotten key proof, a late liar with a lost disk, and a link too slow for a locked block.

**Test.** `TestLedgerRecoversFromFirstStartWithClocksAhead` is expected to fail.

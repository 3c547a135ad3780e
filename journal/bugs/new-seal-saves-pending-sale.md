# A seal made pending `fast` sales `SAVED`, and the retirement then undid them

**Found by** an independent test on real replicas. A fast destination settled 500 sales, told no other ledger and was retired while the calls still waited. Up to 46 returned `SAVED`, and the seller got all the metal back.

**Cause.** A seal replaces the source's open exports by the same tombstones as a settlement. The client read them before it learned of the retirement.

**Fix.** After it has read the tombstones, the client fetches the retirements from three replicas of that source. It checks for the destination's retirement before it reports `SAVED`.

**Cost.** One more round trip for a sale that its sources decide.

**Test.** `TestTombstoneOfASealDoesNotSaveASale`.

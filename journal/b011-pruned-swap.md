# B11: with pruning, a claimed swap was half-applied

**Found by** an independent test of retirement. One issuer had applied the swap and pruned the record. The other returned its side to the seller.

**Cause.** The command took an absent transit digest for a spent input, and dropped the claim silently.

**Fix.** A claim applies if each issuer can apply it or has done so. The evidence is the archived `Settle`, a registered output, a later applied claim or, for a pruned
archive, the channel's clock. Without a claim, a registered or proven output settles the order at the other issuers. If some input is no longer in transit and an archive may
have pruned the decision, the order's inputs are held until a claim or `--undecided return` decides it.

**Cost.** In a network that prunes, a refused order or an interrupted run can also lead to that hold: 5 of 25 simulator seeds with a destroyed ledger did.

**Tests.** `TestRetirementCompletesASwapThatAnIssuerHasPruned`, `TestRetirementSettlesAnOrderWhoseOutputIsProven`. `TestHonestRetirementSeeds` retires with pruning and after refusals, and checks each owner's metal.

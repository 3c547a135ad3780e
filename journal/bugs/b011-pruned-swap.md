# B11: with pruning, a claimed swap was half-applied

**Found by** an independent test of retirement. One issuer had applied the swap and pruned the record. The other returned its side to the seller.

**Cause.** The command took an absent transit digest for a spent input, and dropped the claim silently.

**Fix.** A claim applies if each issuer can apply it or has done so. The evidence is the archived `Settle`, a registered output, a later applied claim or, for a pruned
archive, the channel's clock. Without a claim, a registered or proven output settles the order at the other issuers. If some input is no longer in transit and an archive may
have pruned the decision, the order's inputs are held until a claim or `--undecided return` decides it.

**Cost.** In a network that prunes, a refused order or an interrupted run can also lead to that hold: 5 of 25 simulator seeds with a destroyed ledger did.

**Without a proof.** Since [B84](b084-sale-without-claim.md) such a swap is `PENDING`, so its client has none. `--undecided return` half-applied it in two cases that the remaining ledgers can decide:

- An output was registered, but no order file named it. A state's `Origin` names its order, so that file is no longer needed (`TestReturnCompletesAHeldSwapWithARegisteredOutput`).
- The source of each input that was still in transit had closed its export without a `Restore`. For a wholly known `confirmed` order without a retired source, `--undecided return` now settles those inputs
  (`TestReturnCompletesAHeldSwapThatItsSourceHasClosed`). The cost is that a dishonest source can then get its own inputs of a refused swap settled. Without that flag the order is still held.

**What remains.** If the output is spent, every archive has pruned it, and the other input's source has no decision, no remaining ledger can tell the settlement from a refusal. The order stays held, and `--undecided return` half-applies it.
Only a permanent record of every order at its issuers would prevent that, which `retention_size` excludes. `TestReturnOfAHeldSwapDoesNotHalfApplyIt` is expected to fail.

**Tests.** `TestRetirementCompletesASwapThatAnIssuerHasPruned`, `TestRetirementSettlesAnOrderWhoseOutputIsProven`. `TestHonestRetirementSeeds` retires with pruning and after refusals, and checks each owner's metal.

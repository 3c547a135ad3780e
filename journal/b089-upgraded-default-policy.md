# B89: ledgers of b3ceb6e saved two copies by default

- **Found by** a review of the journal and the docs.
- **Symptom.** After an upgrade, a dishonest source could still get two buyers `SAVED`.
- **Cause.** An upgrade kept the old default policy.
- **Fix.** Rules version 3 turns `require_confirmed` on if the ledger has run rules before version 2 and its policy version is 0. For a ledger that is already on
  version 2, the set of informed peers shows that: only an upgrade or a policy change puts the ledger itself in it.
- **Cost.** Arrivals there wait for their issuers. `policy set --require-confirmed=false` reverts it.
- **Left.** A ledger that committed no block under `b3ceb6e` looks like a new one, and keeps its manifest's policy.
- **Tests.** `TestUpgradeRequiresConfirmationUnlessTheOperatorChoseOtherwise`.

# B89: ledgers of b3ceb6e saved two copies by default

- **Found by** a review of the journal and the docs.
- **Symptom.** After an upgrade, a dishonest source could still get two buyers `SAVED`.
- **Cause.** An upgrade kept the old default policy.
- **Fix.** Rules version 3 turns `require_confirmed` on if the ledger has run rules before version 2 and its policy version is 0. For a ledger that is already on
  version 2, the set of informed peers shows that: only an upgrade or a policy change puts the ledger itself in it.
- **Cost.** Arrivals there wait for their issuers. `policy set --require-confirmed=false` reverts it.
- **A ledger without a block** started with the latest rules and kept its policy, as real processes showed. Its replicas now remember the format of their
  empty directories. The leader gives block 1 the rules of `b3ceb6e`, and the ordinary upgrade follows.
- **Left.** A ledger whose first block `9fe2ba7` committed has the same manifest entry and state as one that `9fe2ba7` created with
  `--require-confirmed=false`, so no rule can change one and keep the other. A lying first leader, or one whose directory was created again, can also skip the upgrade. `status` and an alert warn of both.
- **Tests.** `TestUpgradeRequiresConfirmationUnlessTheOperatorChoseOtherwise`, `TestLedgerOfFirstReleaseWithoutBlocksIsUpgraded`, `TestEmptyDirectoryOfFirstReleaseIsRemembered`.

## The remaining case

`TestFirstReleaseDefaultIsUpgradedAfterAFirstBlockOfVersion2` is expected to fail. Both kinds of ledger were created with the released binaries and compared. Their manifests,
configurations and client certificates differ only in keys, IDs, ports and times. One trace exists: the first log segment keeps format version 1 until it is compacted.

- **Using that trace** was not built. It is not replicated state, and a ledger loses it with its first few MiB of blocks or a replaced disk. If followers believe the leader, one
  lying replica changes a policy. If they demand their own copy, they can reject every upgrade block.
- **Changing both kinds,** as a [review](../review-of-impossibility-arguments.md) proposed, overrides `--require-confirmed=false`, which an operator had to give explicitly to `9fe2ba7`. An upgrade must keep that.

Once the segment is gone, the two ledgers have the same inputs and need different results.

# A search did not report that a reclaim may be pruned

**Found** in review.

**Symptom.** Once an issuer had pruned its `Reclaimed` event, `show` omitted that replacement from `reclaimed_as` without a notice.

**Cause.** `addReclaims` dropped the history's pruning flag.

**Fix.** The result names those ledgers in `reclaims_unknown_at`. **Cost.** A tombstone has no issuers, so it names every pruned ledger without such an event.

**Test.** `TestSearchNamesTheLedgersThatMayHavePrunedAReclaim`.

# Empty archive lookups were taken as final

**Found by:** a review of every archive lookup, after [B33](b033-pruned-while-copying.md). The cases were shown in unit tests.

**Cause:** Only watches asked whether the missing blocks were still being copied. Two or three replicas that copy their history could agree on a false answer.

| Lookup | Wrong result | Now |
|---|---|---|
| History, warrant, feed | "Pruned", which ends a feed cursor | `UNAVAILABLE` during a copy |
| Blocks for auditors and `reconcile` | An auditor skipped them for good. | The same |
| Request, references, retired steps | Not found, or omitted | The same |
| Decisions and moves for an auditor | An empty list ended the investigation, also while the index was rebuilt. | The same. An index error is returned instead of an empty list. |
| First height for a retirement | The run skipped the blocks as pruned. | 1 during a copy |
| Migration of warrant numbers | Gaps were reported, which an operator could accept. | The pass is repeated, and issuance stays paused. |
| The signed order of a trade proof | "Not found" for a saved order whose source had pruned it | `ErrPruned` |
| The request of a decided order, at a ledger that `fail_fast` had skipped | "Pruned" | `ErrUnavailable` |
| The latest certificate of an adopted ledger | None | [Its height](b086-reverted-and-adopted-directories.md) |

These needed no change. Activity reports assume an event unless the archive disproves it. Settlement heights fall back to the destination's records, and issuance digests to a
history. A challenge is answered with "no arrival" only from a complete search. The resolver and the fork search run on all four replicas. Pages that end at a limit name the next height.

**Cost:** Those queries wait for the copy if fewer than two replicas have the blocks. The decisions query searches the index twice.

**Tests:** `TestMissingBlocksAreUnavailableDuringAHistoryCopy`, `TestFirstHeightShowsNoPruningDuringAHistoryCopy`, `TestIncompleteIndexGivesNoEmptyListOfDecisions`,
`TestMigrationReportsNoGapDuringAHistoryCopy`, `TestFetchedTradeProofVerifies`, `TestSkippedLedgerDoesNotMakeARequestPruned`.

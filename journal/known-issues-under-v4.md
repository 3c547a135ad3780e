# The lost data and wrong answers under rules version 4

## Problem

The README of `877c948` listed about 40 bugs under "Lost data" and "Wrong answers", several to a sentence, and [the independent check](independent-check-v4.md) added three.
We went through each once. The rule was to fix what a network can reach under default settings and what the new design makes fixable.

## The three finds of the check

**A trade proof verified without its issuers.** The file now has each issuer's `Registered`, and the signed header says which are required, so a file cannot claim to be older than it is.

| For a faulty or retired issuer, which `SAVED` skips | Result |
|---|---|
| No proof | A saved order would have none. |
| The file names the skipped issuers | Anybody can name one, and a program that checks only the error is deceived. |
| The file has the retirement or the evidence | Chosen. Evidence can have 4 MiB, but only orders that accept that taint carry it. |

A complete proof in the profile now also answers when the destination is down, which replaced the tracker's rule that assumed an unseen registration. The client still asks the
ledgers first, for 2 s. An immediate answer would miss retirements and taints, and the tests that ask `order status` after a restore would check only their own file.
The gateway's stored outcome grows by one event proof per issuer. That was not timed.

**An undone fast order stayed `PENDING`.** Its `Settle` is parked at the issuer for good, and so are those of all later sales of its output.

| Option | Result |
|---|---|
| Refuse a parked order once all ledgers have sealed | Wrong. A later order between two remaining ledgers can be parked while its `Export` is in transit. |
| Scan the parked steps for such chains | Up to 64 MiB and the spilled steps, for each question |
| Mark the chains in the rules, at the seal | More rules, with a budget and rescans |
| Follow the missing digests backward when a client asks | Chosen. It needs one table from a digest to the parked fast step that produces it. |

The simulator of the rules had exempted every parked fast order from `orders_finish`. Without the exemption, 30 of 2,555 seeds failed. All ten that we read had a dishonest
ledger; one had returned an order and then settled it. The exemption now needs a dishonest ledger, and 40,000 seeds pass, with 783 answers "undone" and 472 that stay `PENDING`.
`promisecheck` has no exemption any more, and passed with 5 fast ledgers, 2 of them destroyed, and 200 lots.

**An issuer whose clock was behind** registered a fast order in a block that no search covers. It now keeps the height of such a registration for good, in a table that moves to disk.
A record among the ordinary decisions broke the simulator's rule that those are released. One summary per hour of deadlines would let a liar send every watch of that hour to the archive.
The cost is that a dishonest ledger can add a record of 40 bytes with each transfer.

## Verdicts

"Open" is in `docs/known-issues.md`, "old data" in `docs/upgrading.md`, and "inherent" in `docs/trust-model.md`. The test of a fixed entry failed before the fix, and every other named test is an expected failure.

| Entry | Verdict and reason | Test |
|---|---|---|
| An unreported receipt from before rules version 3 is not reclaimed | Old data. Its issuer has only a hash. | `TestRetirementReclaimsAReceiptThatItsLedgerNeverReported` |
| An old backup lacks other ledgers' key changes | Old data. The backup never had them. | None |
| A first backup misses a deleted `HEADS` | Open. It needs a deleted file, and the format does not say that one existed. | `TestFirstBackupNoticesDeletedHeads` |
| Reverted images, `--new-ledger`, `adopt` with too low a height | Inherent ([argument](bugs/b086-reverted-and-adopted-directories.md)) | `TestRevertedMachineImagesDoNotSign`, `TestFourRecreatedReplicasStartNoSecondChain`, `TestAdoptionOfOldCopiesUndoesNoIssuance` |
| Adoption of one surviving directory | Open. It needs three lost disks, and version 4 adds no evidence about a lock. | `TestAdoptionCountsOnlyTheReplicasOwnLock` |
| All snapshots lost, with a pruned archive | Inherent, and not the default | `TestPrunedLedgerRecoversFromLostSnapshots` |
| The same with an archive that `9fe2ba7` compacted | Old data | None |
| History with one copy at the upgrade | Old data | `TestUnattestedHistoryIsCopiedFromOneReplica` |
| A truncated order store of `9fe2ba7` | Old data | `TestTruncatedLogOfFirstReleaseUnbindsNoKey` |
| `order status` warns if it cannot get the proof | Fixed for a source that is down or retired: the destination's archive has the `Export`. | `TestRestartedGatewayWhileOneLedgerIsDown/proof_for_another_profile` |
| The same with a read-only profile or pruned archives | No loss under version 4. The proof was the holder's claim in a retirement, which now reads none. `PENDING` would be false and permanent, so it still warns. | None |
| A retired ledger that is cut off reports `SAVED` | Inherent. Nothing that it or its client receives differs. | None |
| A late mark: silence, a forged arrival, a fork at disjoint heights | Inherent ([arguments](bugs/b093-late-marks.md)) | `TestDetectionLimits`, `TestForgedArrivalHidesNoVersionGap`, `TestForkAtDisjointHeightsIsFound` |
| A late mark: floods, compacted heights, a statement over 4 MiB | Open. Version 4 does not change detection, and no issuer confirms a copy meanwhile. | `TestDecoyConflictsDelayNoMark`, `TestCompactedDeliveryStillProvesAFork`, `TestOversizedInvalidStatementGetsItsAuthorAccused` |
| An omitted colluder | Inherent ([argument](bugs/b098-dishonest-destination.md)) | `TestDetectionLimits/omitted_colluder` |
| An issuer that sells twice and claims pruning | Inherent ([argument](bugs/b090-challenge-excuses.md)) | `TestFalseExcuseClosesNoChallenge` |
| A colluder's forgery hides the witness | Open. It needs two dishonest ledgers, one of them the issuer. | `TestExportedDecoyHidesNoLaterHolder` |
| An old order that was settled and returned, or has false issuers | Old data. Its header names no issuers. | `TestLookupByIDOfAnEarlierReleasesOrderDoesNotTrustTheIssuersOfTheDestination` |
| A later query about a `SAVED` order | Fixed with the proof in the profile, also for a fast order and a destination that is down. Inherent without it: `SAVED` needs certificates that nobody else has. | `TestStoredProofReplacesADestinationThatIsDown` |
| A forgery's redemption or reclaim in a history | Fixed. Both events now name their metal. | `TestHistorySeparatesTheRedemptionAndTheReclaimOfAForgeryWithTheSameIssuer` |
| A forgery's `exported` event | Fixed unless the ledger held both at once | `TestHistorySeparatesExportsToOneLedgerWithoutOrderIDs`; open: `TestHistorySeparatesOverlappingExportsWithoutOrderIDs` |
| A forgery's disputes, endorsements and merges | Open. With an honest issuer, no default ledger saves such a forgery. A variant in each `Endorsed` would cost bytes on every transfer. | `TestHistoryOmitsTheDisputeOfAForgeryWithTheSameIssuer`, `TestHistoryOmitsAMergeOfSeveralForgeries` |
| An `UNVERIFIED` false record | Inherent ([argument](bugs/b095-unverified-search.md)) | `TestSearchRejectsAStaleCopyFromALedgerThatIsDown` |
| A dispute after 12 s of lost answers | Inherent ([argument](bugs/b091-challenge-of-stopped-ledger.md)) | `TestLostAnswersCauseNoDispute` |
| `require_confirmed` stays off | Old data | `TestFirstReleaseDefaultIsUpgradedAfterAFirstBlockOfVersion2` |
| Look-alike letters of old numbers | Old data | `TestEarlierWarrantInMixedScriptsIsNotIssuedAgain` |
| Replaced letters; literal numbers | Inherent. The text is a valid other number, or the user has said so. | None |
| A wrong encoding after pruning | Fixed: the issuer keeps non-ASCII numbers in its state, up to 4 KiB for equal digits and quantity. Old data for earlier issuances. | `TestMisdecodedWarrantIsNotIssuedAgainAfterPruning` |
| Kinds of `b3ceb6e` do not merge | Old data | `TestSpellingsOfOneKindMerge` |
| Shuffled baskets are rejected | Reduced, see below. No trade runs. | `TestSearchRestartsAfterAnEarlyWrongChoice`; open: `TestManyShuffledBasketsOfFewReceiptsAreOrdered` |
| An unclear impossible trade | Open. [Three attempts](bugs/new-impossible-sale-disorders-baskets.md) made other files worse. | `TestImpossibleSaleInsideATrailDoesNotDisorderBaskets` |
| Leading zeros of a key of `9fe2ba7` | Old data | `TestSingleRequestReplaysOtherPaddingOfAnEarlierReleasesFile` |
| Feeds omit disputes from before rules versions 2 and 3 | Old data | `TestFeedHasDisputeWithoutNotice` |
| A dispute that ends during a read | Fixed. A listed receipt whose label names the polled exporter gets the alert. | `TestDisputeThatEndsBetweenPollAndListingIsAlerted` |
| An ended dispute whose exporter is endorsed away | Open. `removed` does not say when the exporter left the label. | `TestEndedDisputeOfAnExporterThatIsEndorsedAwayIsAlerted` |
| "Pruned" instead of `REFUSED` | Open, and old data after an upgrade. It needs pruning. | `TestExpiryIsProvenAfterReplacedDisks` |
| `--accept-gaps` | Old data | None |
| A reclaimed receipt's `removed` | Open. A registry entry has no label, and sending one would enlarge every `Export` to an issuer. | `TestReclaimedLabelRemovesOnlyEarlierControllers` |
| Its history lacks the retired ledger's transfers | Fixed. The issuer's archive has each `Export` and its `Registered`. | `TestRetiredStepsIncludeTransfers`, `TestRetirement` |

## Shuffled baskets

The search now restarts with random choices once its first attempt has used its steps. Cells count the rejected files of 20, with four owners.

| Receipts, trades | 5, 50 | 20, 50 | 10, 100 | 20, 100 | 50, 100 | 50, 200 | 200, 400 |
|---|---|---|---|---|---|---|---|
| One attempt of 5 million steps | 8 | 4 | 20 | 20 | 8 | 20 | 17 |
| Attempts of 20,000 within those | 5 | 0 | 20 | 20 | 0 | 20 | 20 |
| Attempts of 200,000 within those | 0 | 0 | 19 | 19 | 0 | 20 | 11 |
| The first attempt, then 5 million steps in attempts of 200,000 | 0 | 0 | 18 | 20 | 0 | 20 | 12 |

We chose the last, although it doubles the longest search, because it gives every file that was accepted before the same order. With 70 trades of 10 or 20 receipts it still rejects 9 and 4.

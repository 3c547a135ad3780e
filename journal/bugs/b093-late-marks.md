# B93: floods and large messages delay or prevent a mark

**Found by** a review of the journal and the docs. **Partly fixed.** See also B39, B40, new-inflated-height.md and new-moving-forgery.md.

## Large messages

**Cause.** A liar padded two `Export`s with labels to 2 MiB each. Both were saved, and their evidence fitted in no request.

**Fix.** Under rules version 3 a destination refuses an `Export` over 1.75 MiB, so a double export is either provable or not saved twice.

**Cost.** Such an order ends as `labels_too_large`. By estimate, the largest `Export` of 40 ledgers has 1.4 MB.

**Test.** `TestEvidenceOfSavedExportsFitsInARequest`.

**Left.** An invalid statement over 3.5 MiB, or a `Settle` and a `Return` of an order with several large sources, is still no evidence. No issuer confirms a second copy from them.
A larger request limit would help, but earlier releases reject such requests. `TestOversizedInvalidStatementGetsItsAuthorAccused` is expected to fail.

## What no rule can speed up

- **A silent liar.** Until it replies, the issuer gets the same messages as when an honest source restarts with the `Export` in its outbox. A dispute at time t in the first run is one in the
  second, and a restart must cause none. The receipt is unconfirmed meanwhile, so the default policy never saves it. `TestDetectionLimits/silent_forger` is expected to fail.
- **A fork without overlapping headers.** An honest ledger that is idle towards a peer for 512 blocks sends it no links. A liar that does so to two peers, at disjoint heights, gives them headers
  that one honest chain could have. Keeping compacted links would therefore not stop a liar. A double spend in such a fork is still evidence.

A [review](../review-of-impossibility-arguments.md) named a message that differs for the fork: the answer to a challenge for the links between two headers. It was not built. An honest ledger that has
pruned those headers has no answer, and existing headers have no accumulator. So the challenge needs the excuse of [B90](b090-challenge-excuses.md), or an exemption for earlier rules, and a liar can claim either.
`TestForkAtDisjointHeightsIsFound` is expected to fail.

## Floods

**Fixed: another ledger's flood.** A feed carries no proofs, so one dishonest ledger could invent 65,536 conflicts of another. Each delayed that one's mark by a second, and its real conflict was then dropped.
Conflicts are now queued by the two feeds that report them, and those of the least investigated feeds go first. An ordinary suspect follows each one. **Test:** `TestLyingFeedDelaysNoOtherLiarsMark`.

**Left.** A liar's own decoys reach honest feeds: two variants of one ID and version look like a conflict. `TestDecoyConflictsDelayNoMark` is expected to fail. A variant in each observation would not end that,
since a second export of an earlier version is an ordinary suspect, as each repeated `Export` is. Any feed can also fill that queue. Faster searches have overloaded honest replicas before (challenges.md).
The scan of live receipts has no queue, and still finds copies that rest.

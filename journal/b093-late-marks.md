# B93: floods and large messages delay or prevent a mark

**Found by** a review of the journal and the docs. **Partly fixed.** See also B39, B40, new-inflated-height.md and new-moving-forgery.md.

## Large messages

**Cause.** A liar padded two `Export`s with labels to 2 MiB each. Both were saved, and their evidence fitted in no request.

**Fix.** Under rules version 3 a destination refuses an `Export` over 1.75 MiB, so a double export is either provable or not saved twice.

**Cost.** Such an order ends as `labels_too_large`. By estimate, the largest `Export` of 40 ledgers has 1.4 MB.

**Test.** `TestEvidenceOfSavedExportsFitsInARequest`.

**Left.** An invalid statement over 3.5 MiB, or a `Settle` and a `Return` of an order with several large sources, is still no evidence. No issuer confirms a second copy from them.

## What no rule can speed up

- **A silent liar.** Until it replies, the issuer gets the same messages as when an honest source restarts with the `Export` in its outbox. A dispute at time t in the first run is one in the
  second, and a restart must cause none. The receipt is unconfirmed meanwhile, so the default policy never saves it.
- **A fork without overlapping headers.** An honest ledger that is idle towards a peer for 512 blocks sends it no links. A liar that does so to two peers, at disjoint heights, gives them headers
  that one honest chain could have. Keeping compacted links would therefore not stop a liar. A double spend in such a fork is still evidence.

To refute either, name a message that differs between the two runs.

## Not attempted

A liar's flood of suspects delays its own mark by about a second each, and a lagging feed slows all investigations. Faster searches have overloaded honest replicas before (challenges.md).
`TestDecoyConflictsDelayNoMark` is expected to fail.

An [independent review](review-of-impossibility-arguments.md) has refuted at least a part of the argument that no fix is possible.

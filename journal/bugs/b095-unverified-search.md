# B95: order files and `order status` omitted that a search was unverified

**Found by** a review of the documented limits.

**Cause.** The mark was only in the memory of the command that had searched.

**Fix.** An order file has the field `controller_unverified`, and `order show`, `sign` and `submit` print it. An outcome that is found by ID has no such record,
so its inputs are searched again. It is marked if a ledger does not answer, or has a live record that does not follow from the order.

**What cannot be fixed.** While a ledger is down, a search can still return a liar's record, always with the mark. A former holder that shows its stale copy
while the issuer and the holder are down gives the same answers as an honest holder while the issuer is down. Only failing both would exclude it, and then any
one ledger could stop all searches. Whoever passes an order file on can remove its mark, or could have searched elsewhere; the signer's own `show` is the check.

**Cost.** A lookup of a saved order by ID reads its inputs at all ledgers, for at most 2 s.

**Tests.** `TestOrderFileKeepsUnverifiedSearch`, `TestOutcomeByIDReportsUnverifiedInputs`, `TestSearchWhileAnEarlierControllerIsDown`.

## A false creation

A [review](../review-of-impossibility-arguments.md) noted that an ID is a hash of the request that created it, which names the ledger. So if an unverified record's ledger claims to have created it, `FindReceipts` now
asks for that request, and fails if the ID does not follow from it. That costs two archive searches per record, for at most 1.5 s per call. A liar can still claim an arrival, or that it has pruned, or not answer.
The searches that build orders omit the check: a file's thousands of inputs would each need it, and their outcomes carry the mark.

Test: `TestSearchRejectsACreationWithoutThePreimageOfItsID`. `TestSearchRejectsAStaleCopyFromALedgerThatIsDown` is expected to fail.

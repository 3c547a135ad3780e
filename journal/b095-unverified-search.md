# B95: order files and `order status` omitted that a search was unverified

**Found by** a review of the documented limits.

**Cause.** The mark was only in the memory of the command that had searched.

**Fix.** An order file has the field `controller_unverified`, and `order show`, `sign` and `submit` print it. An outcome that is found by ID has no such record,
so its inputs are searched again. It is marked if a ledger does not answer, or has a live record that does not follow from the order.

**What cannot be fixed.** While a ledger is down, a search can still return a liar's record, always with the mark. A liar that claims to have issued an ID
whose real issuer and holder is down gives the same answers as an honest issuer while an unrelated ledger is down. Only failing both would exclude it, and then any
one ledger could stop all searches. Whoever passes an order file on can remove its mark, or could have searched elsewhere; the signer's own `show` is the check.

**Cost.** A lookup of a saved order by ID reads its inputs at all ledgers, for at most 2 s.

**Tests.** `TestOrderFileKeepsUnverifiedSearch`, `TestOutcomeByIDReportsUnverifiedInputs`, `TestSearchWhileAnEarlierControllerIsDown`.

An [independent review](review-of-impossibility-arguments.md) has refuted at least a part of the argument that no fix is possible.

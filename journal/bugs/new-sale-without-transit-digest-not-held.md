# A retirement did not hold an order whose sold input was not in transit

**Found by** a developer's reading of `mayChangeOwner`, and then shown on real processes.

**Symptom.** An order to a lost ledger moved one receipt for the same owner, and sold another whose issuer had not heard of it.
`ledger retire --undecided hold` listed no order and gave that receipt to the seller, so a late proof could not apply.

**Cause.** An order counted as a sale only if an input with a transit digest changed its owner.

**Fix.** `maySellOtherInputs` also examines the other inputs. An unknown item or state counts as sold.

**Cost.** A partly known order that keeps all owners can now hold the stranded receipts, until its order file or `--undecided return` is given.

**Test.** `TestRetirementHoldsAnOrderWhoseSoldInputIsNotInTransit`.

**Still open.** An order inside the retired ledger that sells only one issuer's metal settles without a transit digest. If that issuer missed it, nothing is held,
even if another issuer has applied an item that keeps its owner. The proof must be given to the first run. No fix was tried.
`TestRetirementHoldsALocalOrderWhoseSoldItemIsUnknown` is expected to fail.

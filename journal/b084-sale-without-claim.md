# B84: a retirement undoes a saved sale that nobody claims (partly fixed)

**Found by** a review of the documented limits. A ledger saves a sale and is destroyed before any other ledger hears of the decision.

**Why no rule of the command can decide it.** Take two runs in which the issuers have confirmed a sale and the destination's messages are then lost. In one it saves the sale. In the other
a confirmation is late, and it refuses. After its destruction the remaining ledgers are identical in both. Returning the metal undoes a `SAVED`; settling undoes a `REFUSED`,
for which the seller has no proof, and also settles orders that reached a ledger that was already dead. A sale of one issuer's confirmed metal inside the ledger
waits for nobody, so the issuer may not even know the order.

An independent check found that this holds only for the remaining ledgers' archives, and only while clients get `SAVED` from the destination alone. It does not show that no
fix exists. One surviving disk also decides it: on real processes, that replica delivered the sale after a restart, without a quorum.

**Fixed.** The dry run names each undecided sale. `--undecided hold` keeps its inputs for a late claim. The proof of an output now counts as a claim, a running ledger is
drained, and a claim without effect stops the run.

**Open.** The default still returns the metal, because the command promises to reclaim all of it, and a hold must end some day with the same choice. Not attempted: reporting
`SAVED` only once another ledger has the `Settle`, which would close the gap, and saving a proof in every `Submit`.

**Tests.** `TestRetirementKeepsMetalForLaterClaims`. `TestRetirementKeepsASavedSaleWithoutAClaim` is expected to fail.

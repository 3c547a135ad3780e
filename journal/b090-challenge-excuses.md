# B90: an issuer escapes a challenge with an excuse

**Found by** a review of the journal and the docs. One replica's signed "pruned" closes any challenge, so the copies are never marked. **Open.**

**Improved.** An auditor follows the first copy from holder to holder to find a witness: a holder's certified event that shows that both copies exist.
An excuse then raises an alarm at once, also if the copies have been split.

**Failed attempt.** Ledgers accepted the witness with the challenge, and an excuse only extended it from 12 to 24 s. That marked the liar in 28 s.
By reading, it also works against an honest issuer: a buyer sends the receipt back and keeps a copy, and the issuer prunes that arrival.
All of that issuer's receipts are then disputed, with no end if an honest ledger holds the copy. That is worse than the bug, so it was undone.

**Why no deadline works.** Only the issuer and that buyer have seen the arrival, so everyone else gets the same messages whichever of them lies
(challenges.md). An `Export` that proves its last arrival would avoid this. It was not built.

A liar can also show an arrival from a colluder or of another variant, or invent one in its feed to the auditors.

**Tests.** `TestExcuseRaisesAnAlarmOnlyWithAWitness`, `TestOnlyASecondCopyIsAWitness`. Expected to fail: `TestFalseExcuseClosesNoChallenge`,
`TestForgedArrivalHidesNoVersionGap`, `TestInventedArrivalInAFeedHidesNoVersionGap`.

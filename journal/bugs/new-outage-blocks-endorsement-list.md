# One receipt at a ledger that was down blocked a list of endorsements

**Found by** an independent test. `endorse A B C` waited for its timeout and endorsed nothing, although only `C` was at that ledger.

**Cause.** The IDs were searched together, and the first error ended the call.

**Fix.** The first search skips ledgers that are down. If it then fails, the receipts that are active elsewhere are endorsed first. The others wait for the rest of the timeout, and are then `PENDING`.

**Cost.** One more read of each ledger during an outage.

**Test.** `TestLedgerThatIsDownDelaysOnlyItsOwnEndorsements`.

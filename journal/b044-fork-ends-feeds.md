# A forked ledger ended every owner's feed

Found by an independent test of the gateway. After a ledger went back to a lower height, all stored cursors got `invalid_request`, so no
`tainted` event arrived.

**Cause.** Any ledger's error other than unavailability failed the whole page, and likewise holdings.

**Fix.** Such a ledger is listed as unavailable. An error fails the result only if the client can confirm it, or if no ledger has answered.
A faulty ledger that claims more blocks is listed too, and does not postpone the alerts.

**Cost and limits.** A pruned cursor must stay an error, so a ledger that falsely answers `pruned` still fails a feed until it is proven
faulty. One that invents events without end can still fill the pages.

**Tests.** `TestOneLedgerFailsNoResultOfOthers`, `TestFaultyLedgerCannotPostponeEndOfFeed`.

# A forked ledger ended every owner's feed

Found by an independent test of the gateway. After a ledger went back to a lower height, all stored cursors got `invalid_request`, so no
`tainted` event arrived.

**Cause.** Any ledger's error other than unavailability failed the whole page, and likewise holdings.

**Fix.** Such a ledger is listed as unavailable. An error fails the result only if the client can confirm it, or if no ledger has answered.
A faulty ledger that claims more blocks is listed too, and does not postpone the alerts.

A ledger that was not yet proven faulty could still hold a feed up in two ways. It could answer `pruned`, which must stay an error. That error now comes only
when no other ledger has an event or an alert for the cursor. Or it could invent old events without end, which filled every page and postponed the alerts.
Every 16th successive full page now asks all ledgers and prefers one in turn, and the gateway reads alerts after 16 pages at the latest.

**Cost.** A reader with constant traffic sees a pruned ledger in `pruned_ledgers` before it gets the error. In a long backlog, some events and alerts precede older ones
of other ledgers. A liar can still take most pages until it is retired.

**Tests.** `TestOneLedgerFailsNoResultOfOthers`, `TestFaultyLedgerCannotPostponeEndOfFeed`, `TestClaimOfPruningFollowsEventsOfOtherLedgers`,
`TestInventedEventsCannotFillEveryPage`, `TestBacklogOfEventsDoesNotPostponeAlertsWithoutLimit`.

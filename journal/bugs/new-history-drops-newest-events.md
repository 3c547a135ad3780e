# A history past 100,000 events lacked its newest ones

**Found by** a review of the code against the manual.

**Cause.** A ledger's pages are read from the oldest, and the read stopped at the limit. So did the search of the receipt's other ledgers.

**Fix.** The client reads all pages and keeps the newest events. Past the limit it still follows the receipt itself, once per ledger, and then cuts the oldest events.

**Cost.** Such a history takes longer. A ledger that lists over 2,000,000 events counts as unavailable, so that a dishonest one cannot prolong the call without end.

**Test.** `TestTruncatedHistoryHasTheNewestEvents`.

# B97: feeds omit some disputes (partly open)

**Found by** a review of the journal. There are three cases.

**A dispute ends and another begins between two reads (fixed).** The cursor only knew that the exporter was disputed, so the second dispute had no alert, not even
for receipts that had arrived clean in between. A ledger now also reports the height that opened the exporter's oldest overdue challenge, and the cursor stores it.
No state changes. The cost is one number per disputed exporter in a cursor. Test: `TestDisputeThatRecursBetweenTwoReadsIsAlerted`.

**A dispute begins and ends between two reads (unchanged).** Alerts describe the receipts that the owner holds when it reads. A late alert would call receipts
disputed after the answer has cleared them, among them some that arrived after it, and no event ends a dispute.
A correct late alert needs the receipts that the owner held during the dispute. The state has no record of an ended dispute or of past holdings, so no client can add it.
A fix needs a new event in the ledger's rules, and a replay of the owner's feed from that height. It is possible without pruning, and was not attempted.
Test: `TestDisputeThatEndsBetweenTwoReadsIsAlerted`, expected to fail.

**An issuer's dispute from before rules version 2 (open).** Its event names no owner, so the index of owners lacks it. Two designs were rejected without being built.
Finding it in the feed query needs all receipts that the owner held at that height, and so the whole earlier feed for each page. Finding it in the holdings needs a scan of
every ledger's table for each new cursor, which a gateway with thousands of owners cannot afford. `holdings` and `history` show such a dispute.
Test: `TestFeedHasDisputeWithoutNotice`, expected to fail.

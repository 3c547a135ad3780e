# B97: feeds omit some disputes (partly open)

**Found by** a review of the journal. There are three cases.

**A dispute ends and another begins between two reads (fixed).** The cursor only knew that the exporter was disputed, so the second dispute had no alert, not even
for receipts that had arrived clean in between. A ledger now also reports the height that opened the exporter's oldest overdue challenge, and the cursor stores it.
No state changes. The cost is one number per disputed exporter in a cursor. Test: `TestDisputeThatRecursBetweenTwoReadsIsAlerted`.

**A dispute begins and ends between two reads (fixed).** The state had no record of an ended dispute. From rules version 3 on, a ledger keeps the heights of each exporter's
last overdue challenge and of its late answer, and reports them with its suspects. A cursor that has not seen that dispute alerts each receipt that the owner still holds and whose
label names the exporter, unless the feed shows that it arrived after the answer. The alert says that the dispute has ended. A new cursor skips earlier answers.
The cost is 17 bytes of state per such exporter, and an entry per ledger in a cursor. After a late answer, a gateway of an earlier release rejects the cursor.

If that feed is pruned or takes over 3 s, later arrivals are alerted too. A dispute is still omitted under earlier rules, if an endorsement has since removed the exporter from the label, or if it
ends in the second between the poll that first shows it and the listing. Tests: `TestDisputeThatEndsBetweenTwoReadsIsAlerted`, and the simulator's `late_answer_ends_dispute`.
`TestDisputeThatEndsBetweenPollAndListingIsAlerted` is expected to fail.

**An issuer's dispute from before rules version 2 (open).** Its event names no owner, so the index of owners lacks it. Two designs were rejected without being built.
Finding it in the feed query needs all receipts that the owner held at that height, and so the whole earlier feed for each page. Finding it in the holdings needs a scan of
every ledger's table for each new cursor, which a gateway with thousands of owners cannot afford. `holdings` and `history` show such a dispute.
Test: `TestFeedHasDisputeWithoutNotice`, expected to fail.

# A console that stays current, and legible labels

## Problems

Users reported that an open receipt stayed green after a ledger in its label was declared faulty, that a receipt at a dead ledger showed
"Loading" for 45 s, and that labels of 10 or 12 ledgers had overlapping boxes, with names of 6 px on a phone.

## Staying current

Reloading every page on a timer was rejected without a trial: an exposure scans every ledger, and the gateway keeps only 4 exposure
snapshots, so polling would also expire other users' cursors. Instead every page polls the incidents, cheap pages reload with them, and
lists reload when the faults or outages change. A page is rendered again only if its data changed, which keeps focus and selection.
The first version recorded the fault state after a list had loaded. A declaration between the two requests would have left old totals
in view for good, so it now records the state from before the load.

## A ledger that is down

A shorter timeout would fail large lists on healthy ledgers. Cancelling a request once any ledger is down would fail receipts that are
elsewhere. Changing the SDK's default would stop programs from waiting out a restart. So `client.WithFailFast` ends only the calls to a
ledger that is down, and only for callers that ask for it. With one of 12 ledgers killed, on a loaded 8-core machine (one run), a
receipt there named the operator after 1.4 s, an order after 2.3 s, and holdings after 1.5 s. With all ledgers up a receipt took 0.2 s.

## Labels

Dagre is one 51 KB ES module under the MIT license, and runs under the content security policy. No other library was tried. The old
drawing was illegible mainly because it was scaled, so the new one never is: it computes three layouts and takes the lowest that fits.
A merge becomes two columns and a tour one, also at 360 px. The cost is height: a tour of 40 ledgers is about 2,900 px tall. Edges
curve only between ranks, so no box hides one; `webtest/label.test.js` measures that.

Screenshots showed faults that the measurements missed. On a phone the label came after 40 checkboxes, the verdict listed 40 names in
bold, and the one tainted receipt among 1,250 was not on the first page, which led to `suspect_first`.

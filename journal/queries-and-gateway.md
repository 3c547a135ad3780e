# History, holdings and the gateway

## Events without Merkle proofs

The first plan was to prove each history event. But one `Issued` event holds up to 4,096 owners' receipts and one `Settled` event a whole
basket, so a proof would show a participant everybody else's IDs. Replicas now cut an event down to one receipt or item, and the client
needs two equal answers. This also saves building a tree per block. A page's end depends only on matches, because the indexes' false
positives differ between replicas.

That was not enough: the reduced event still had its order ID, which gives access to the whole outcome. A participant's history now omits
order IDs. Warrant numbers can be guessed, so searching by them needs the operator's or an auditor's role.

History follows the sources that events name, starting at the controller. Asking all ledgers would let an unrelated one insert events.

## Pruned archives

Comparing whole answers fails once archives start at different heights. The first fix asked again from the second highest start. A review
with scripted archives found these cases:

| Case | Result before |
|---|---|
| A liar agrees with a wiped replica | No events, although two replicas have all |
| A liar claims an early start, and one replica fails | Unavailable on every attempt |
| A liar confirms only the first page | A gap in the middle |
| A full and a pruned archive both have an issuance | They never matched, because their `pruned` flags differ |
| A segment is lost during one replica's search | A gap in that replica's answer |
| The receipt returns to a ledger that was already read | Hops missing in the middle, without any flag |

The client now compares events, takes the longest suffix that any two replicas share, and waits up to 5 s while a complete one is still possible.
Having replicas report their first height would be simpler, but then no two pruned answers would match for a released client. A ledger is read
again if a settlement cites a block above the height at which it was read.

A search still reads one index page per segment and ID, and a page of events has 10 s. This has not been measured on an archive of many days.

## Holdings by scanning

An owner index would add table writes to every transfer and memory to every receipt; it was not built. A query scans 32,768 slots,
which are the same on all replicas. The client reads the union of three replicas' IDs, since a busy owner's lists are rarely equal.

The first version failed if any ledger was down, which made it useless whenever one of 40 operators was. Lists now name the missing ledgers.

A scan alone omitted a receipt that moved to a ledger that was already scanned. `ListHoldings` now applies the events of that interval, as
`exposure` does, but from the owner's feed, because a participant may not read whole blocks. The first draft read one start height per
ledger. Those heights are not a consistent cut: a version could be created after its source's height and consumed before its destination's.
With random delays of up to 200 ms in queries, that draft listed 64 t of 32 t. Outputs now count only after a second round of heights.

## Current heights and taint

Two equal answers can come from a lying and a lagging replica, and so can the median of three heights. A certified read would give a safe
height, but costs a block per query. The client instead takes a height that two replicas have reached and that three first answers do not
exceed, and replicas below it refuse the query.

Asking only the issuers for the taint missed a faulty sole issuer that held its own receipt, and let an issuer accuse anybody. A lookup now
asks all ledgers and verifies the evidence. Commands that build orders skip this, so that they need no unrelated ledger.

## Timings

These predate the height queries, the feed in `holdings`, HTTP pages from one whole listing, and the taint check.

`scripts/time_commands.sh`, 4 ledgers, three runs each, on an 8-core machine that was shared with other work (load average 47 at the end).
Times include starting the process or curl, so they are upper bounds.

| Input | Time |
|---|---|
| Each single command on a small network | 35 to 217 ms |
| Each timed endpoint on a small network | 15 to 154 ms |
| `history`, 500 hops; over HTTP | 189 to 215 ms; 73 to 119 ms |
| `transfer` of 1,000 receipts | 241 to 429 ms |
| With 1 million receipts: `holdings` of a small owner | 208 to 248 ms |
| First HTTP page of the holdings; of the feed, for the owner of the million | 38 to 47 ms; 214 to 311 ms |
| `holdings` of the million, before the change below: text; JSON | 11.2 to 12.8 s; 24.6 to 29.8 s |
| `exposure`: text; JSON; first HTTP page | 12.5 to 13.1 s; 17.9 to 22.6 s; 9.1 to 11.1 s |
| `reconcile` | 5.6 to 6.1 s |

The worst, `holdings --json`, copied all views twice and indented one large document. It now sorts pointers and formats chunks in
parallel. Alternating runs: 14.5, 14.5 and 13.4 s before, and 5.6, 6.1 and 9.2 s after; CPU fell from 12.3-15.2 s to 6.7-6.9 s.

At 300 transfers/s, p99 was 406, 389 and 463 ms alone, and 672, 680 and 623 ms while that listing ran. Settlement did not stall. The
machine had no idle core, so the run cannot separate the replicas' scans from the listing process's own CPU use.

## One listing for holdings and exposure

Each command had its own code to correct a scan with events. Reading them side by side showed that each lacked a check of the other:

| Command | Wrong answer |
|---|---|
| `exposure`, and `reconcile` too | Any ledger's `Settled` event removed its inputs, so a liar could hide an honest ledger's receipt by inventing a settlement. |
| `exposure` | An input that had settled before the scan was listed beside the merge's output. One replica could withhold the last page forever. |
| `holdings` | It kept the highest version of an ID, so a planted fake hid the real receipt. |

`internal/listing` now serves both. `reconcile` keeps its own cut, because it needs exact heights from one replica.

Listing every live copy first caused a wrong answer of its own, which an independent check found. An owner's feed lacks the hops of other owners,
so the cited heights are not a consistent cut: a receipt that was sold and bought back between two ledgers' reads was listed twice among honest
ledgers. A duplicate now counts only if it survives another round of events.

The profile of `exposure` of 1 million receipts had 12.9 s of samples: 2.9 s for the table (4.1 s for JSON), 2.6 s of garbage collection,
2.4 s to scan into two maps of all receipts, 2.1 s to compare them, and 2.0 s to sort and sum. Replicas now end a page at a multiple of
8,192 table slots, so the client compares two pages byte for byte and needs a map only where they differ. Three ranges are in flight.
The queries' encodings are unchanged, so old clients and old replicas still work with new ones.

The command's CPU seconds, in alternating runs on 8 cores at a load average of 70 to 80:

| Command | Before | Output in chunks, with goccy/go-json | Also the shared listing |
|---|---|---|---|
| `exposure` | 7.9; 8.5; 9.6 | 9.8; 8.8; 10.2 | 3.6; 4.4; 4.8 |
| `exposure --json` | 11.3; 11.3; 8.9 | 6.9; 7.1; 6.9 | 3.4; 3.1; 2.9 |
| `holdings --json` | 6.2; 6.5; 7.6 | 5.4; 6.3; 7.0 | 6.6; 7.6; 7.7 |

So `holdings` uses no less CPU; its scan and its sort only run concurrently now. About a quarter of its time is in functions that first touch
a view, which is scattered in memory once sorted by ID. A loop that prefetches each chunk gained nothing: 7.1; 7.1; 6.4 s against 7.0; 6.9; 6.6 s.
Sending views instead of IDs would save its quorum reads, but changes the query for released clients, and was not tried.

Wall seconds, alternating with the first release's client on the same replicas, at a load average of 10 to 13:

| Call | Before | After |
|---|---|---|
| `exposure` | 7.1; 8.5; 8.3 | 2.8; 4.0; 2.7 |
| `exposure --json` | 9.1; 10.3; 9.1 | 2.0; 2.1; 2.1 |
| First HTTP page of exposure | 4.6; 3.7; 4.3 | 1.2; 1.4; 1.1 |
| `holdings` | 7.0; 7.1; 6.4 | 5.3; 5.6; 4.3 |
| `holdings --json` | 5.5; 5.6; 6.4 | 3.2; 3.8; 5.3 |
| First HTTP page of holdings | 4.3; 4.5; 4.0 | 2.2; 2.4; 2.4 |

Summing each chunk right after it is formatted then took `holdings` from 5.4; 6.3; 5.5 s to 5.0; 6.3; 5.2 s, at a load average of 15.

## Idempotency

Deriving the order from the key cannot work: a retry would read the receipt's new state and sign a second, valid order. The gateway
therefore syncs the signed request to a file named by the key's hash, with an atomic link that decides between concurrent retries,
before it sends anything. Keys never expire, because an expired key could act twice. A retry that finds the file also syncs its directory,
since the creator may not have yet.

## The feed

A settlement does not name the previous owner, so a seller could not be found from events alone. An index lookup per settled event would
have fixed that at a cost for every reader. Instead each settled input carries 12 bytes of its owner's key. The cursor is one height per
ledger, so the gateway keeps no feed state. Each reader scans every block at two replicas, which limits the number of followed owners at peak load.

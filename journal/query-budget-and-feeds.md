# The query budget and shared feeds

## Problem

At `b3ceb6e`, a 61 KB batch of key queries held the event loop for 1.5 s and produced 173 MB. 200 followers of an idle owner cut goodput by a quarter to two thirds:
each polled every ledger twice a second with five queries, and each feed query read every new block. Over HTTP, each request also refreshed the manifest from all replicas.
10,000 followers of 40 ledgers would be 4 million queries a second. A list of holdings read every receipt on three replicas, and a peer's fetch read 4 MiB on the event loop.

## Budget

| Option | Result |
|---|---|
| Charge measured time | Rejected. On a busy machine a 100 µs query waits milliseconds for a core or for a block's execution, and would be charged for that. It also cannot replay in the simulator. |
| One bucket and one queue per certificate | Rejected. A gateway has one certificate, so one history of 100 ms would block its reads for a second. |
| **Estimated time, one income, and bulk work paid from what small work leaves** | Chosen. |
| Fail at once past the budget | Rejected. The SDK retries on the other replicas, which multiplies the load. Jobs wait for up to 5 s instead, within the certificate's memory. |

These were decided by reasoning, not built. The unit costs in `query/budget.go` are rough. Evidence queries, which need an operator's or auditor's certificate, have a flat price.
Submits and watches are outside this budget: admission control bounds them, and their archive searches share one background task.

Queries of the tables stay on the event loop, in steps of 2 ms, because the tables have one writer and no snapshot for readers.
For holdings, an index from owners to receipts would cost memory and a write in every transfer. Instead the table caches 2 bytes of the owner per slot, from the first query on; a write
only clears its slot's entry. A scan then reads 2 bytes instead of 105 per receipt. It is still linear, with a round trip per 32,768 slots, and the first scan after a start decodes every record.

## Feeds

A feed page now reads only the blocks that the index lists for its owner. That alone leaves the polling.

| Option | Result |
|---|---|
| A long poll per owner and ledger | 1.2 million parked queries, renewed with a signature each. |
| Each block's owner keys, broadcast to clients | Reveals who trades where to every participant. |
| **One set of owners per stream, and a shared poll that returns the active ones** | Chosen: at most 640 small queries a second per process, for any number of owners. |

`ReadFeed` stays linearizable: it waits for a round that started after the call, and skips a ledger only if three replicas report no activity.
The replica parks nothing; a sequence number detects a lost result, and the client then subscribes again from its cursors.

What failed: the first version collapsed with 10,000 followers on 4 ledgers and a crowded machine (7 pages served and 3,163 unavailable; p99 5.4 times normal).
Subscribing verified every signature and scanned the whole index buffer per owner. Rounds timed out, the SDK fell back to reading every owner, and that kept them timing out. Three changes followed together,
so their separate gains are unknown: the scan starts at the cursor; a timeout makes the ledger unavailable instead of starting the fallback; and a signature is verified only when its owner has activity.
The next run, at half the transfer rate, served 41,562 pages without a failure at 1.0 times the normal p99.

Late verification has a price. A replica cannot report an invalid signature without revealing the activity, so the SDK verifies its own signatures first.
A client with a forged one can also try to time the 30 µs of that verification. A subscription outlives its signature's expiry until the stream ends; it reveals heights, not events.

## Results

`measure -ledgers 40 -receipts 1000000 -rate 30000 -seconds 18 readers:baskets=0` on 32 cores as an unprivileged user, alternating: 10,000 feeds, two scans and
4,000 key queries start together and last 6 s. Both versions had the new SDK, which polls replicas of `b3ceb6e` for each owner, 64 at a time per ledger and client.

| Replicas | p99 over the normal one | Transfers/s meanwhile | Feed pages served; unavailable | Scans |
|---|---|---|---|---|
| `b3ceb6e` | 21.1, 20.3, 22.3 | 12,089, 11,796, 12,170 | 0; 14 to 258 | 0 |
| Budget and shared feeds | 6.0, 7.2, 7.7 | 29,882, 29,109, 28,834 | 15,199 to 18,249; 519 to 2,015 | 10 to 12 |

That missed the target of 1.5. There is no profile of these runs. The likely cause is the start: 1.6 million subscriptions, each with an index search, in the same few
seconds, which the unavailable pages show were still under way. A budget per replica does not protect a machine that runs 160 replicas for 11 certificates.
Two changes followed: a table of the last active height of 16,384 buckets of owners replaces the search for a recent cursor, and a response byte is charged
8 ns instead of 4, as measured for key queries.

A local profile then showed that parsing JSON took three quarters of a replica's time for subscriptions. They are now binary, and cost 1.6 µs each. A bucket also remembers
its last owner, so one active owner causes no search for the others, and the last response to a key query is cached. These five changes were measured only together.
Single runs with 1.5 million receipts and readers for 6 s had no unavailable page:

| Readers | p99 over the normal one | After 3 s |
|---|---|---|
| Feeds | 1.57 | 1.21 |
| Baskets | 1.35 | 1.47 |
| Scans and key queries | 1.32 | 1.01 |
| All | 1.88 | 1.76 |

In the next profile, transport cost more than subscribing: eight clients poll 5,120 times a second. A client with 256 owners or more now polls half as often, with batches
twice as large, which delays its events by up to 0.25 s more. A busy block now gives large orders half the weight of its small ones instead of as much.
With both, and with other work on compaction and pacing in between, all readers for 10 s gave **1.36 and 1.28** (1.03 and 1.01 after 3 s). All 20,000 feed pages and 20 scans
were served. About one basket in nine and one key query in twenty failed; a local run shows that such baskets are shed. The start still costs 1 s of CPU time for signatures and 2.5 s for subscriptions.

The index files of these runs took 132 bytes per transfer over all replicas, without the buffers in memory.

## The start of many feeds

Later series had 1.7 to 1.8 times the normal p99. Feeds alone raise it from 190 to 350 ms, but only for the two seconds in which they subscribe.
`experiments/paced-feeds` limits a client to 300 new owners per second on 40 ledgers. With all readers on 32 cores, in both orders, p99 was 549, 279 and 307 ms
with it and 270, 303 and 299 ms without, against a normal 190 to 203 ms. It gains nothing and delays a restarted gateway, so it was dropped, and the target is missed at 1.5 to 1.6.

A local profile has no dominant part: the baskets, the readers' own signatures and garbage collection, subscribing, and 14% for first touches of huge pages.
Followers with the same 8-byte key are now a linked list. Their removal was quadratic, and a client can choose such keys.

# Which inputs a full block takes

## Problem

The [long run on cluster L](cluster-rate.md#after-the-work-on-cost) had a p99 above 1 s in 26 of 60 periods of 10 s, at a p50 that hardly moved. Its metrics show one cause for all of them.

| Periods | The busiest ledger's blocks | Its leader's machine | Blocks with a partial lock | Outboxes of ledger 1 | p50; p99, ms |
|---|---|---|---|---|---|
| Good, as from second 220 | 25 a second, of 2.0 MB | 6.2 cores | 99% | 5 MB | 270; 581 |
| From seconds 340 and 560 | 15 to 17, of 3.0 MB | 6.7 to 6.9 cores | 99% | 10 to 13 MB | 327 to 397; 1,425 to 2,326 |
| From seconds 370 and 540 | 13 to 18, of 3.0 MB | 5.9 to 6.4 cores, and a follower lost 0.5 | 73 to 93% | 6 to 12 MB | 360 to 458; 1,343 to 2,260 |

A block of 3.0 MB has its limit of 2 MiB of deliveries. That ledger could commit 49 to 52 MB/s, and was offered 48.5. Nothing was retransmitted after second 10, and few requests were shed.
The 13 view changes were in other ledgers and show in no period's p99. Each replaced leader's machine had just lost 0.7 to 3.0 cores to its host, or waited 1.5 for its disk.

So the backlog was a lack of capacity, but its cost was our order of service. Channels took turns, which empties the small ones and leaves the whole backlog on the largest.
That channel has about 15% of the deliveries, so its messages waited six times as long as they would in one queue.

## Options

| Order | Result |
|---|---|
| Turns | In `TestBacklogDelaysLargeAndSmallChannelsAlike`, a channel with half of the traffic is 30 blocks behind, and the others 0. |
| Arrival | Not built. One flooding ledger would delay all others by its window of 8 MiB or more, and followers would take that for censorship. |
| **Turns in the first quarter, and then arrival** | In the same test, 15 and 14 blocks. |
| Larger blocks | Not built. Every sale would wait for several blocks of 170 ms, and not only the late ones. |
| Deliveries before requests | Not built. A sale passes the busiest ledger once as a request, so its wait would only move there. |

The next long run had a p99 of 803 ms, but also other machines and cheaper replicas, so the gain of this change on a cluster is not isolated.

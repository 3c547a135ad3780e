# Costs that grow with the number of ledgers

## Problem

200 ledgers collapsed at 30,000 transfers/s on 128 cores. At `cc5b5a37`, on 24 machines of 8 cores at 40,000/s, their replicas used 82 cores, or 2,000 µs per transfer. Each second had 2,000 blocks,
66,500 deliveries of 1.45 KB, and 40,000 summaries of gossip with 280 of the network's 637 MB.

Most of that was in small ledgers. A follower of the 100 smallest used 7% of a core for 8.5 blocks, 200 deliveries and 100 summaries a second, and only 59 requests.

Local figures are single runs on 8 cores that other work also loaded, so counts are steadier than times.

## The collapse

It was not the sum of those costs. On one machine of 32 cores without IFMA, 200 ledgers with 10,000/s offered for 40 s saved 618/s:

| | `cc5b5a37` | With the cheaper gossip, reads and announcements below |
|---|---|---|
| Saved per second | 618 | 2,007 |
| Deliveries committed | 165,000 | 376,000 |
| Retransmissions | 981,000 | 396,000 |
| Descriptors at the start, and at the end | 243,000; 549,000 | 231,000; 569,000 |
| TLS handshakes, and delivery checks, in % of the CPU time | 13; 15 | 22; 14 |

Once block intervals grew, acknowledgements took longer than the timeout on every channel. Four replicas then retransmitted to two receivers each, which needs up to 16 connections per pair of ledgers.
The followers verified each copy alone, forwarded it and acknowledged it. On a quiet channel the late acknowledgement also looked like the retransmission's success, so followers sent everything for 8 s more.
Each channel adapted its own timeout, but a quiet one has no second sample in time. 256 ledgers collapsed in the same way at 2,000/s.

The fix has three parts. The first column of figures is `TestOverloadOfQuietChannelsAddsLittleTraffic` with a quarter of its load, where the round trip grows to 3 s. Without that delay it sends 10,100 deliveries.

| Design | Deliveries in the test | Retransmissions of 80 overloaded ledgers | Their descriptors |
|---|---|---|---|
| Two rotating receivers | 46,300 | 46,000 | 103,000 |
| The replica with the own index; a budget; a common timeout from the channels without a retransmission | 51,900 | 49,700 | 45,000 |
| The common timeout also from the time since the last retransmission | 28,900 | 416 | 43,000 |

The three runs of 80 ledgers got 5.2, 4.1 and 5.4 cores, and saved 398, 718 and 1,972 of the 7,000 transfers offered per second.

- **Equal indexes** are already connected by gossip, so a retransmission needs no handshake. Two followers start at once, because the peer needs two to replace its leader.
- **The common timeout** is twice the time that a quarter of eight peers exceed. Karn's rule was the wrong guess: once every channel retransmits, no sample is left.
  The time since the last attempt is a lower bound whichever attempt succeeded, and a silent leader does not inflate it.
  Three slow ledgers could inflate it for all channels. Requiring more of them would delay the estimate under overload. Instead, a channel that has been prompt meanwhile ignores it until it has doubled.
  With 12 of 16 peers slow, a silent leader is now bypassed within 2 s instead of 6. The overload test has 1,410 retransmissions instead of 1,275, and 2% more deliveries.
  Subtracting the earlier estimate gave 2.6 s, because the estimate decays and jumps back.
- **Partial acknowledgements** extended a timeout of 4 s twice, so a leader that slowed its deliveries gradually could delay them by 8.5 s and more. The first attempt now comes within 4 s in all, which changed no count in the overload tests.
- **The budget** of 24 a second bounds the time before that estimate has risen. It costs speed in one case: followers that replace a silent leader on 255 channels need 9 s for the last one.
  Networks of up to 49 ledgers fit into its burst.

The followers did not know the leader's hold time either, because it followed each replica's own sends. It now follows the ledger's batches.

### What one machine carries now

The same runs on 32 cores, one each, with all changes of this page and the later pacing rule:

| Ledgers; offered per second | Saved per second | p50; p99, s | Retransmissions | Descriptors at the start, and at the end | View changes |
|---|---|---|---|---|---|
| 200; 10,000 | 3,200 | 2.5; 38 | 2,000 | 237,000; 246,000 | 27 |
| 256; 2,000, before the fix | 693 | 4.1; 12 | 38,700 | 417,000; 526,000 | 0 |
| 256; 2,000 | 972 | 2.2; 7.3 | 5,000 | 450,000; 452,000 | 7 |

The retransmissions no longer sustain themselves, but **one machine still carries neither load**. Both runs were interrupted 15 s after their schedule, the second with 37 operations failed or unfinished.
Ten cores were idle or waiting for the disk, at over 4,000 syncs a second, so the disk is the likely limit. We did not measure that, nor why the views changed.

## Gossip

Each pair of ledgers exchanges its heads of all ledgers once a second. We kept that, and made it cheaper:

| Change | Before | After |
|---|---|---|
| A salted fingerprint instead of the hash: bytes per head | 36 | 12 |
| That, and no loop over all keys per summary: share of 60 ledgers' CPU time in the package, sends included | 6.3% | 2.8% |
| Headers stay in memory for 6 s instead of 64 to 128 of them: archive searches in `TestQuietChannelsOfBusyLedgerNeedNoArchive`, per replica | 4 to 10 | 0 |

The second row includes the poller below, with which a send no longer wakes its receiver. A summary now costs about 60 µs on both sides together, two thirds of it in TCP. That is 2.4 cores for 200 ledgers and 4 for 256,
at any load that changes a head of every ledger in each second.

A fingerprint without a salt would have needed 16 bytes or more, because a liar can search for two headers that collide.

### Why all pairs still compare

Any number of ledgers may be dishonest, and neither victim of a fork knows who the other is. So only a message between the two is certain to arrive, and a bound of one second needs one per pair and second.
Every sparse design assumes an honest ledger among a few. We worked through three, and built none:

| Design | Summaries per second, 200 ledgers | What else it costs |
|---|---|---|
| Four witnesses fetch and verify each ledger's chain | 1,600, and the fetches | A witness has no archive of fetched headers. An old fork, or an inflated height, needs the comparison of all pairs as a fallback. |
| Four witnesses relay the heads that they cannot check | 3,200 | Two hops in the same second. A restarted witness relays every old head to every ledger. |
| A grid, in which two ledgers have two common neighbours | 5,600 | Two dishonest ledgers, chosen by position, hide a fork. |

They would save at most 2.4 cores of about 80 at 100,000 transfers/s. For a large, lightly loaded network on one machine they would save about a fifth.

## Reads from other ledgers

Each connection had a goroutine. A follower woke for each summary, and [batched reads](block-cost.md#fewer-wake-ups) did not cover a leader's quiet channels, which are most of them in a large network.
Those sockets now leave Go's poller for one epoll instance, and a single `epoll_ctl` decides whether they wake the process. The event loop reads them itself when it collects.

With that and the cheaper gossip, 60 ledgers at 1,500/s committed 7,490 blocks instead of 5,118 in the same CPU time, and p99 fell from 1,229 to 737 ms. The host took 1.4 cores in the earlier run and 0.3 in the later,
so part of that is noise. 100 ledgers at 3,000/s collapsed before, and finished without a failure afterwards.

An established connection keeps 9 KB on the heap. Its handshake takes 1.3 ms for both sides and allocates 128 KB. Its TCP keep-alive now follows after 60 s instead of 15; that was not timed.

## A new leader

It announced itself to all four replicas of every ledger: 800 handshakes among 200 ledgers. Now it connects only to the leaders, and each replica tells the one with its own index.
Handshakes also take turns, because the Go scheduler ran all of them before each round of the event loop. On one thread, 200 handshakes delayed a frame by 84, 97 and 102 ms, and now by 14, 16 and 15 (`BenchmarkHandshakeBurst`).

## Deliveries

A Poisson model of the standard workload gives 92,000 deliveries per second for 200 ledgers at 100,000/s and intervals of 110 ms, and 26,000 for 40 ledgers at 50 ms. It gives 57,000 for the run above, which had 66,500.
Holding all that no client waits for without limit would remove only 12%. Four of a transfer's five messages are urgent, and on a quiet channel each is a delivery of its own.

A delivery costs about 300 µs over all replicas, in small parts: 60 for sockets, 60 for certificates, 50 for the channel's state, 80 for the contents digest and the archive, and 50 for the log, decoding and heads.

| Change | Effect |
|---|---|
| The leader combines a sender's consecutive deliveries under the last proof | 3% fewer deliveries in blocks when 40 ledgers all have the longest interval. In the cluster run, ledger 0 alone sent 5,600 a second into at most 1,800 blocks. |
| Compaction decodes into one buffer | Not timed. `ParseDelivery` had 1.5% of the profile there. |
| A bare acknowledgement waits 200 ms at its receiver for another reason to propose, and 100 ms less at its sender | 20 ledgers at 20/s: 1,282 blocks instead of 1,532. 40 at 100/s, uniform: 3,193 instead of 3,854, and 10% less CPU time. 40 at 100/s, standard: within the noise, since pacing limits the blocks. |

Not built:

- **The same wait for held batches.** The receiver cannot tell them from urgent ones without a new field, and the retransmission timeout has no room for a third wait.
- **Closing idle connections.** The next load would start with 80,000 handshakes, and an idle connection costs only its memory.
- **Avoiding simultaneous dials.** When a whole network starts at once, about half of the pairs get two connections. 256 ledgers still start in 20 to 32 s on 32 cores, and then use 0.87 cores and 28 GiB.

## 200 ledgers at 100,000/s

At `00a69c83`, with the retransmissions fixed, 40 machines of 8 cores without IFMA carried 100,000/s for 15 s at a p50 of 290 ms and a p99 of 600, with no retransmission.
The replicas used 1,120 µs per transfer, against about 450 for 40 ledgers, which **misses** the target of twice that. Each second had 3,100 blocks, 120,000 deliveries and 210,000 frames.
Combining took 14% of the deliveries out of the small ledgers' blocks.

| Share of 120 small replicas' profile | % |
|---|---|
| Checking deliveries; owners' signatures | 17; 8 |
| Execution, without signatures | about 15 |
| Log and mark | 6 |
| Sending and reading frames | 7 |
| Archive and snapshots | 6 |
| Gossip, without reading it | 4 |
| Metrics, which that run scraped every second | 3 |

No part of the channels or gossip is near a fifth. Two rules caused the excess. Only 35% of those blocks had a [partial lock](partial-checks.md), so most signatures were checked four times.
And the machines were 40% idle, so each small ledger made 15 blocks a second.

The interval for a machine's load now grows with the number of active peers above 40, up to 110 ms. By the model above, 110 ms gives 1,800 blocks and 92,000 deliveries, and we estimate a p99 of 800 ms.
A fixed floor would also have slowed dedicated and idle machines. 90 ledgers on 8 cores show no difference, because they are past that interval at any load that keeps over 40 peers active.

## Detection

`tessera-chaos demo equivocation --ledgers 8 --descendants 100000 --lie header-fork`, which only gossip can detect, alternated with `cc5b5a37`:

| Taint after, ms | `cc5b5a37` | Now |
|---|---|---|
| Honest replicas | 964; 1,464; 977 | 1,091; 481; 921 |
| A lying replica in each ledger | 1,287; 1,230; 842 | 1,273; 307; 1,196 |

With 40 ledgers on 8 cores it took 1,622 and 794 ms, against 1,264 and 1,902. With lying replicas it took 3,412, 1,693 and 802 ms, against 1,551 and 1,146.

With 10 ledgers at 3,000/s, the worst second's p99 was 935, 1,016 and 1,024 ms for a killed, paused and cut-off leader, against 745, 778 and 1,491 at `cc5b5a37`. That is one run each, on
cores so busy that the p99 before the fault was 620 to 780 ms, and with a new pacing rule in between.

[The cluster runs](two-hundred-ledgers.md#runs) have the result with the stretched interval.

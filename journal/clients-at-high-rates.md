# Clients and auditors at 300,000 transfers/s

## Problem

The SDK, the load generator and the auditors had run at up to 80,000 transfers/s. They had to carry 300,000 for 10 minutes on machines with 8 cores
and 23 GiB of disk, and to recover from a fault at two thirds of the highest rate. Unless a section says otherwise, its figures are from 8 cores of a
machine with a load average of 30 to 80.

## The generator

CPU time was not the limit. The generator with its SDK took 52 µs per transfer on 10 ledgers. On a cluster at 300,000/s, one of six took 2.84 cores for 49,400/s,
which is 57 µs. That profile is flat: signing 10%, the SDK's submission 17%, outcomes and reads 27%, the trace 8%, the scheduler 7%. So 75,000/s need 4.3 of 8 cores,
and the goroutine that reads the trace would be full at about 230,000/s. We changed what did not fit or did not scale:

| Obstacle | Change | Measured |
|---|---|---|
| Each load host wrote the whole trace, 19 GB, and split it at 1.5 µs per line | `bench generate --part` draws everything and formats only its own lines, into a pipe | A quarter of 20 million receipts and 6 million transfers in 6.5 s. The lines equal those of `bench split`. |
| The sort of each second's times would pause that pipe | A counting sort | Not timed. The trace is unchanged. |
| A part has a fraction of each range of numbers, so its pages of records were mostly empty, or fell back to a map of pointers | An index without pointers, and dense records | Not timed |
| The limiter compared each order with up to 500 other windows, twice, under its one lock | It lists the stalled windows every 10 ms | 11% of the profile in an overload on the cluster; under 1.6% at 300,000/s afterwards, without an overload |
| One rate per set-up | `--rate-step`, and a row per 10 s | |

A wrong guess: in that overload the median read took 0.9 s, and we suspected the SDK's read window. The replicas had served no more views than the workload
needs. The generator had reached its limit of unfinished operations and stopped its schedule, which counts as latency.

## Which replicas answer

Reads went to replicas 0 to 2, so to the leader, and all watches went to one follower. At 300,000/s the busiest ledger has about 125,000 watches a second.

| Question | Options | Choice |
|---|---|---|
| Who reads? | The three that were fastest; or the followers | The followers. One that is late three times in a row, or that the leader has to replace, is avoided. Every 2 s a read goes to all four, and ends that unless it is the last again. |
| Who watches? | One follower per client, at random; all three; or two | Two, by ranges of 1,024 tags. A few large clients would choose unevenly. A commit needs two followers, so the second fastest delays nothing, while the third can. |
| Which follower is slow? | Compare two, as before; or all three | All three. With two, a lag of 25 ms made a correct follower the suspect, which sent the next watches to the one that was cut off. |
| When do watches leave a silent follower? | Each at its timeout of three latencies; or all at once | All at once, after 300 ms of silence while others respond. A watch that arrives much later needs the archive. |

A stale follower answers first, so the entries on which all agree resolve without the last replica. That hid it at first: two replicas seemed to be at fault. One that is outvoted now counts before one that is late.

A session now also sends once it has 128 entries, instead of lingering for up to 100 ms. The effect of these changes on the read p99 at the peak was not measured alone.

## Retries of shed orders

The generator had one queue for all shed orders, and repeated them at twice the rate of all finished operations. That has three effects:

- Most attempts were shed again. The limiter takes each for excess load, and then permits 0.66 s instead of 1.2 s. Below the latency of a loaded network, that leaves capacity unused.
- An order that was shed again went to the tail, behind those for a ledger that was down, and every later operation on its receipt waited with it.
- New orders overtook the queue.

It now has one queue per ledger, which it repeats in order until an attempt is shed. New transfers that need that ledger wait behind it.
In a queue model at two thirds of the capacity, such a client recovers from stalls of 0.7 to 3 s at most 0.3 s later than one without a limiter, so the limiter's rules stayed as they were.
The model also gives the budget of a failover: with a normal latency of 0.5 s, a stall of 1.5 s leaves orders above 1 s for 3.8 s, and one of 3 s for 8.2 s.

### The retries of the independent check

Under `tools/promisecheck`, rules version 4 had [five times the release's retries](independent-check-v4.md#runs) and 20% less goodput. We repeated that run on 32 cores with each queue,
once, and printed the limiter's counts every 10 s. The host withheld 3 cores on average during the first run, and none during the second.

| | One queue | One per ledger |
|---|---|---|
| Peak load: transfers/s; p99 | 9,431; 72 s | 15,609; 34 s |
| Orders finished per second, in the 40 s after the scheduled faults | 8,200 to 11,900 | 22,300 to 24,100 |
| Their mean latency from admission, ms | 603 to 956 | 586 to 901 |
| Full windows met per second in that time | 37,000 to 50,000 | Under 300 |

With one queue the limiter stayed at its lowest limit long after the faults, on all busy ledgers at once, and the retries themselves kept it there. Their count measures how long
the queue was not empty. The release has the same queue. It released an order's permit at the settlement, while version 4 holds it until the registration, so its latency is nearer to that limit of 0.66 s.
That probably explains the difference between them; we did not test it. The rest of the shortfall is the check's hot set: 11,000 receipts at 0.6 s allow about 25,000 transfers/s.

## Faults under load

40 ledgers, 6 million receipts and 45,000 transfers/s for 42 s on 32 cores, with the data in memory. Each run paused replicas three times, for 5 or 6 s.
"Before" is the same commit without the changes of the last two sections, which were not measured apart. Three alternating runs:

| | Before | After |
|---|---|---|
| Replica 1 of every ledger paused: worst second's p99, ms | 6,094; 1,163; 2,457 | 573; 573; 540 |
| Those replicas resume and catch up on the same cores: worst p99, ms | No recovery | 1,556; 1,277; 1,277 |
| All leaders paused: worst p99, ms | | 3,047; 2,981; 3,080 |
| The busiest leader paused: worst p99, ms; seconds with over 1 s | | 1,982; 1,540; 1,736; and 2; 1; 1 |
| Whole run: transfers/s | 28,664; 33,681; 34,318 | 44,918; 45,145; 45,094 |
| Whole run: p99, ms | 23,331; 18,350; 18,088 | 1,753; 1,917; 2,032 |
| Shed attempts | 4,368,770; 2,669,300; 2,426,966 | 5,690; 8,565; 11,363 |

Before, the network stayed at 30,000 to 35,000/s once it had a backlog, although it had carried 45,000/s until then. The first of those runs was already behind at the first fault.

The 3 s with all leaders paused were not the client's. Each new leader sent to the other ledgers' previous leaders, until its retransmission after 1.6 s. It now
announces itself to all their replicas. In the simulator the worst latency fell from 1,480 to 520 ms. With 10 ledgers at 5,000/s and a normal p99 of 900 ms,
the worst second's p99 fell from 3,047 to 2,097 ms, in one run each.

## Auditors

An auditor used 0.5 cores at 107,000/s on the cluster. Two limits lay ahead:

- It read one page of 1 MiB per 400 ms, which the busiest ledger fills at about 150,000 transfers/s in the network. Eight blocks behind, it turned to other replicas,
  whose caches were empty and who then read their archives. It now reads full pages at once, while it gains on both replicas' heights. This limit was computed, not observed.
- One lock covered all its tables, and their lookups miss the cache.

`BenchmarkTransfers -benchtime 50x`, with 6 million transfers of 11 million receipts:

| Version | ns per transfer on one thread | On 8 threads |
|---|---|---|
| One lock | 1,654; 1,468; 1,519 | As on one |
| A lock per table, and one pass for each | 1,277 | 539 |
| And 64 entries loaded together | 1,180; 1,332; 936 | 451 |
| And huge pages | 761; 786 | Not measured |

On the cluster at 300,000/s, each auditor then used 0.65 to 1 core, and 3.2 GiB after 200 s. Its lag was not recorded. Up to half of that memory was the collector's headroom,
so it now has the gateway's heap policy. Side by side at 20,000/s for 75 s, that took 309 MiB instead of 362, with equal CPU time; a large heap was not measured.

The tables take about 140 bytes for each receipt that has moved. Tables of our own with open addressing would save more, but nothing needs that yet.

## An outage and an overload, measured again

10 ledgers on 8 cores of an otherwise idle machine, at 8,000/s. In the first run of each row, an overloaded network used the other cores and the same disk. No operation failed.

| Case | Result |
|---|---|
| `stop-ledger` for 15 s: p99 of the other transfers meanwhile | 162; 135; 133 ms |
| The same: time until the p99 of all transfers is normal again | 11.0; 8.0; 9.0 s |
| The issuer of half of the sales is down for 25 s of 45: p99 of the others, per second of the outage | 105 to 164 ms |
| The same, in the worst second after its return; over the whole run | 2,654; 1,196; 1,393 ms; and 1,835; 811; 901 ms |

After the return, the generator repeats about 100,000 refused orders as fast as the SDK admits them. The SDK allows a queue of 1.2 s, and the other sales wait in it too. A slower
repetition would improve that figure, but it would change the workload and not the product, so we left it.

`overload:capacity=24000,seconds=60` offered 72,000/s, and saved 37,620/s at a p99 of 1.5 s, in one run. That capacity was assumed, and is too low, so the load was only about twice the real one. Our
runs to find it had too few receipts, and stopped at 19,000/s on dependent transfers.

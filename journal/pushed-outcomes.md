# Pushed outcomes

## Problem

At 877c948 the client patched a gap in the protocol. After the destination's `Settled` it polled channel positions at four replicas of each ledger, then each issuer's
registry, and had five fallbacks for an issuer that could not answer. One goroutine visited every pending sale on each round. An idle sale took 598 ms, and
several known issues were wrong answers of the fallbacks. Rules version 4 gives each issuer a certified `Registered` event, so the client can wait for that instead.

## Decisions

**A registration is watched like a decision.** It has its own tracker at the issuer, with the same failover, sent together with the order. The rule that combines the
answers is one function without I/O (`tracking/commit.go`), which the simulators also run.

| Question | Options | Choice |
|---|---|---|
| When does the watch of a registration end? | At the deadline, and the client sends it again once it has `Settled`; or never, and the client cancels it | Never. An issuer can register after the deadline. A watch that has been open since before the deadline also proves, without an archive, that no `Registered` was missed, which `REFUSED` after a retirement needs. Only refusals cost a cancellation. |
| Who says which ledgers the order has? | The watch; or the first watcher of the order, for all | Each watch, for its own response. Otherwise one client could make a replica tell another that the order is abandoned. |
| Does a fast caller watch the issuers? | Always; or only once the destination is retired | Only then, as a second operation. An order of an earlier release uses the same second operation, with the settling height. |
| An issuer has pruned the event | Accept that it has applied the destination's channel; or report that it is pruned | Report it. The channel also covers a `Return`, which was one of the old wrong answers. The proof of a default order in the profile still counts, since it is written only after `SAVED`. |
| The only source rejects an order that is `Settled` | `REFUSED`; or wait | Wait. One of the two lies, and the issuers know which. |
| An order with an unconfirmed input | The client sends it again; or the replica keeps it | The replica, outside its queue. Each attempt of a client would cost a signature check and a block, and a short interval would multiply the load during an issuer's outage. |

We first skipped the check for retirements when an issuer's certificate was present. A test of two retired ledgers that confirm each other showed that to be wrong.

## Idle chain

500 dependent sales on 10 ledgers and 4 cores, which other jobs shared at a load average of about 30. One run each.

| Build | ms per hop | What limited it |
|---|---|---|
| 877c948, on another day | 598 | Holds and polls |
| Pushed outcomes | 121 | The issuer commits two blocks per sale, and the block interval is 50 ms |
| A block below 8 KiB takes its fraction of the interval, at least an eighth | 19 | The watch at the issuer lingered 20 ms; the phase `outcome` was 11 ms, and the four blocks 9 ms |
| That, and a watch lingers at most half of the recent latency | 23; 18 | Not separable from the noise, although the second run's median fell from 20 to 15 ms |
| Instead 4 KiB and a quarter | 29 | The block interval |

All holds of channels were 0 in the phase report. The `Confirm` after a fast order was still held for 100 ms, which the next default order would wait for, so it is now urgent.
On three ledgers a fast sale then took 8 ms at the median, and a default sale of its output 19 ms.

More blocks cost CPU at light load. Cells are the servers' cores and the median latency in ms, from one run each:

| Sales/s | Whole intervals | 8 KiB, an eighth | 4 KiB, a quarter |
|---|---|---|---|
| 100 | 0.8; 93 | 1.3; 12 | 1.3; 11 |
| 500 | 0.7; 223 (short of CPU) | 2.2; 37 | 1.0; 95 |
| 3,000 | 1.1; 123 | 1.2; 112 | 1.3; 117 |

## The client's cost

`BenchmarkSubmit` includes the scripted replicas. On 4 shared cores it took 15.6 and 12.1 µs per sale with 51 allocations at 877c948, and 7.7 and 7.0 µs with 30 now.
At a load average of 70 it took 8.6, 9.7 and 11.6 µs, and 12.0, 12.3 and 11.9 µs beside 240,000 settled orders whose issuer is silent.

## An issuer is down for 60 s

8,000 sales/s for 80 s, half of them of that issuer's metal, on 4 cores that other jobs shared at a load average of 50 to 90. One run each, so only large differences count.

| Build | Unrelated p50, p99, max in ms | Longest time without an unrelated sale | Client, MiB |
|---|---|---|---|
| 877c948 | 786; 17,302; 18,273 | 13 s | 2,270 |
| Pushed outcomes | 1,278; 40,370; 46,349 | 4 s | 2,262 |
| The generator repeats blocked orders only as fast as they finish | 260; 8,061; 14,912 | 4 s | 1,423 |
| The generator also sees the outage of a ledger that is only an issuer | 360; 3,965; 6,734 | Under 1 s | 1,758 |

The last two changes are to the generator, not to the product. Default orders are now refused during the outage instead of pending, and a timer for each made it repeat 2.8 million of them.
Its limit on unfinished operations then stopped its schedule after 65 s, by coincidence at the issuer's return. That limit also affects the first row.
The remaining tail follows the return, when the restart and the backlog of 260,000 orders share the four cores with the unrelated sales.

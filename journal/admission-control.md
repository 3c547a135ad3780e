# Admission control

## Problem

At three times its capacity, a network on one core lost over half its goodput and did not recover. A full disk stopped replicas, and a
burst of baskets delayed every small order. The only limits were memory and a destination that was 2 s behind.

## Who may fail an order

A lying replica can answer `OVERLOADED` and still submit the order. So an order can fail only before it is sent, or with a proof of expiry.
The SDK therefore sheds by its own measurements, which also cover the destination and the issuer. Replicas shed too, and the SDK retries that.

| Signal considered | Why not, or why |
|---|---|
| The leader's overload errors | One liar could throttle a client. |
| Age of the oldest order, or a fixed window | Orders for a ledger that is down would close the window for others. |
| Lowest recent latency, as in CoDel | A destination serves channels in turn, so a quiet one hides the backlog. |
| **Throughput times a latency limit, per ledger and role, once outcomes show a queue** | In a queue model at 3x it keeps the server busy with a p99 of 1.35 s. |

A wrong guess: the first version learned the unloaded latency from a client's first orders. A client that started into a backlog took that
for normal. On one core it kept 40,000 operations unfinished at 3,000/s. The base is now two measured round trips, and it rises only if
shedding fails to lower the latency for 3 s.

The SDK also stops submitting after the deadline, and has all four replicas of the destination watch an overdue order just before it.
They then prove the expiry from memory. This was not measured alone.

## Overload results

Thirty cores, 40 ledgers, 2.5 million receipts, 180,000/s scheduled for 14 s, alternating runs. "Before" is 207b402, which also lacks other
changes of that time. The capacity of 60,000/s was assumed, not searched.

| | Before | After |
|---|---|---|
| Goodput per second | 40,172; 63,862; 51,198 | 50,252; 54,245; 48,789 |
| Other client's p99 over the run, s | 4.4; 2.2; 3.1 | 2.1; 1.9; 1.8 |
| Its read p99, ms | 532; 287; 319 | 422; 426; 344 |
| Seconds until its latency is normal | 6.7; 4.2; 4.0 | 1.8; 1.0; 1.1 |
| Bursting client's p99 with its schedule lag, s | 10.2; 8.3; 9.6 | 5.6; 4.8; 5.6 |

The workload limits what this shows. Most excess operations wait for an earlier one on the same receipt, so the generator skipped five to eight
for each that the SDK shed, and the SDK was offered much less than 3x. Beside these runs, a network on one core saved only 948, 1,517 and
2,112/s of an assumed 5,000/s; before, it never finished. The generator then also skipped operations because of its own lag, which is fixed.

After that fix, single runs on one core of a machine with a load average above 50, with 4 ledgers. With 6,000/s scheduled, 4,542/s were
saved, with a p99 of 1.4 s from the SDK call. With 13,500/s for 60 s, 2,136/s were saved with a p99 of 1.7 s, the generator fell 39 s behind
its schedule, and the other client was normal 1.8 s after the end. b3ceb6e had not finished when it was stopped after 165 s.

## Those runs measured the generator

The missing goodput looked like a fault of admission control, but the scenario had four of its own.

- On the devnet's core, the generator got 0.15 of it, and its own queue grew to 100,000 operations. `-devnet-cpus` now pins only the devnet.
- A receipt has one transfer at a time, so 4,000 hot receipts at a latency of 1 s limit the rate. The burst now has a hot set of 6 s of the capacity.
  The skipping of late operations, which hid this, is removed, latency again includes the generator's lag, and `offered_ratio` reports what reached the SDK.
- Merges were retried instead of dropped, so three times as many ran without counting as goodput.
- One generator offered at most 110,000 transfers/s on the crowded machine, so a larger burst now uses several.
- The lag of 39 s included the time for which the scenario holds back the end of the trace. That figure is removed.

The runs below had 4 ledgers on one core of a 32-core machine, with unprivileged clients on other cores. Ten such devnets ran side by side, first with the old
thresholds and then with new ones, so the series is not alternating. The capacity was about 4,500/s (p99 1.25 and 0.94 s); 5,250/s had 2.6 and 1.7 s, and a backlog drained at up to 5,300/s.

| | Enforced from 0.4 of `MaxQueueDelay`, yielding 0.6 | **From 0.3, yielding 0.45** |
|---|---|---|
| 18,000/s offered for 30 s: goodput per second | 5,513; 5,485; 5,488 | 5,495; 5,460; 5,136 |
| Admitted p99, s | 1.43; 1.43; 1.46 | 1.65; 1.72; 1.64 |
| Other client's read p99, ms (240 to 280 at the capacity) | 463; 422; 438 | 483; 565; 532 |
| Seconds until its latency is normal | 2.7; 2.1; 1.9 | 1.9; 2.6; 1.8 |
| `SubmitAsync` at 21,000/s: goodput after 6 s; worst p99 of 3 s | 6,100; 3.5 s | 6,800; 2.07 s |
| The same with goroutines that retry every 0.5 s | 6,500; 3.8 s | 7,600; 1.87 s |

The last two rows are single runs of `experiments/sdkoverload`, which has no reads or merges and saturates near 6,500/s. The new thresholds were chosen for the
start of a burst. They gain nothing with the standard workload and cost it 0.2 s, and part of the difference at the start may be a cold machine.
Reads stay about twice as slow as at the capacity: they wait for a commit, and blocks grow with the queue. The corrected scenario has not run on 32 cores.

Plain `bench run` at 13,500/s for 10 s drained at 4,075/s with a deadline of 3 s (193 expiries) and at 4,383/s with one of 10 minutes, on a crowded machine.
An import of 60,000 warrants and a retirement of 20,000 receipts each finished beside an overload, and so did a gateway batch of 60,000 trades on one core.

## How far a client yields

The p99 of admitted orders is about twice the latency that the window permits. Concurrent single runs, 15,000/s for 25 s on one core each:

| Permitted latency, about | Goodput per second | Admitted p99, s | Other client's read p99, ms |
|---|---|---|---|
| 0.9 s, as before | 6,290 | 1.98 | 729 |
| **0.67 s** | 5,585 | 1.31 | 352 |
| 0.35 s | 3,121 | 0.93 | 205 |

A client now permits 0.66 s once it sheds half of its orders. The last row shows the danger: below the latency without a queue, a window leaves capacity unused.
In the queue model with a fixed latency of 0.8 s, goodput was 65%. Three signals for a floor were tried:

- Falling throughput never triggered. Orders form convoys, and the window settles at 65% instead of shrinking further.
- A mean latency above the permitted one gave 93%, but on a crowded machine a run then had a p99 of 2.8 s, probably because noise triggered it.
- **Fewer than a tenth of the orders on time**, in two successive periods, gives 90%. One period gave 94%, but the start of a burst can fill it.

The model showed another fault. Orders that waited for a ledger that was down filled the windows of healthy routes as soon as those took 0.36 s:
56,935 of 90,000 sustainable orders were shed. Orders older than 4 s now count only while the outcomes are late too.

## Overload on 32 cores

The first run offered 210,000/s on a disk of 23 GiB. Checkpoints stayed within 60 blocks of the head on average, the disk reached its reserve after 45 s,
and all replicas shed instead of failing. The scenario's normal client retried its shed orders, so its backlog would have outlasted the burst. It now drops them too.

With 180,000/s on a larger disk, goodput was 63,719, 74,439 and 73,908/s, admitted p99 2.85, 3.41 and 3.74 s, and the time to a normal p99 4.3, 11.8 and
10.6 s. The first run had most of its tail in the first 12 s: a window is enforced only once outcomes are late, and by then about 2 s of work is admitted.
Later seconds had 1.1 to 2.4 s, with 3 to 7 cores idle and 360 to 515 MiB/s written, which is about where this host throttles. The slow recoveries coincide
with the compaction of 3 to 6 GiB of log. A slow start would bound the beginning, but would shed every short burst; it was not built.
Requiring two periods for the floor, and keeping a window enforced while it sheds half of its orders, gained nothing clear: 72,983 and 78,980/s, 3.34 and 3.24 s, 8.0 and 1.8 s.

In the queue model with a fixed latency of 0.9 s, the enforcement lowers the p99 of a whole burst from 3.8 to 3.0 s. Two periods only cost goodput there,
so we reverted them, and then restored them. Concurrent pairs on one core of a crowded machine had a p99 of 2.52 and 3.18 s with one period (4,980 and 4,085/s),
against 2.36 and 2.20 s with two (4,505 and 4,042/s).

## Backlog after an outage

After repeated power losses a backlog did not drain, and the SDK shed 16 million attempts. We suspected the limiter, but the busiest ledger
committed only 2.5 blocks a second, an estimated 80% full, on machines that were short of CPU. We then blamed [auditors' searches](challenges.md#searches-after-a-power-loss),
but bounding those did not shorten the drain.
On one crowded core, a client without a limiter drained in 39 and 55 s, against 45 and 47 s with one. That is within the noise.

The limiter does slow a drain if the latency without a queue is long and round trips do not explain it. In the model, after 10 s of outage at half of the capacity:

| Fixed latency, s | 0.1 | 0.5 | 0.7 | 0.9 | 1.1 | 1.4 |
|---|---|---|---|---|---|---|
| Seconds of shedding (10 is ideal) | 8.9 | 9.7 | 13.9 | 18.2 | 23.9 | 62 |

A client on such a network needs a higher `MaxQueueDelay`.

## What `ErrOverloaded` promises

For a while, an order that was shed until its deadline ended with `ErrOverloaded` on the destination's proof alone, although its source might have exported it.
The error again means that nothing happened: it needs the source's proof. The client waits 5 s for that, and otherwise reports the ordinary expiry.

## Disk space

With 48 MiB left on a 1 GiB file system under 3 ledgers, 11 replicas of b3ceb6e exited. Now none did, and no operation failed (one run each).
One replica's shortage does not stop its ledger, or a liar could. Messages from other ledgers are not shed, so a destination can still fill up.

## Large orders

Other clients' p99 during bursts of 69 baskets, at 3,000/s with 4 ledgers on 8 cores, one run each: 1,065 ms with b3ceb6e, and 197 ms
now, against about 150 ms without baskets. A first version always limited large orders per block. With syncs of 500 ms, a backlog that must
drain in 30 s then took over two minutes, so the strict limit applies only while small requests arrive.

## One state machine for the SDK and the simulator

The first simulation with the SDK's rules found a call that never ended: two replicas proved an expiry, one had lost its archive, and the
liar was silent. It now ends with `ErrPruned`.

## The client's CPU: no gain

Aligning the flush timers of all ledgers, and waking the generator every 5 ms instead of 2, should have saved wake-ups. At 30,000/s the
generator used 1.68, 1.89 and 1.87 cores with both, against 1.42, 1.81 and 1.85 before; the network was also faster, which causes more
batches. Both were reverted. Of 63 µs per transfer, the scheduler takes 14 and gRPC with its sockets about 20. Those follow the number of
batches, and a longer linger would add to the latency of reads. A [later attempt](client-cost.md) combined both with a thread limit.

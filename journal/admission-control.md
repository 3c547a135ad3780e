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
changes of this round. The capacity of 60,000/s was assumed, not searched.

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
**A goodput of 90% is missed there**, and the cause is not established: the core was shared, and the generator competes with 16 replicas.
Reads are also slow while the CPU is saturated.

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
batches, and a longer linger would add to the latency of reads.

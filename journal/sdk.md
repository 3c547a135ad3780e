# The SDK: batching, repeats and outcomes

## Problem

One process must carry 100,000 orders and 50,000 reads a second, and an unbatched gRPC message costs more than the whole budget of a
transfer. The SDK also decides what a user is told, so one lying replica must never produce `SAVED` or `REFUSED`.

## Batching

Each ledger has one session with a lock, a table of open calls and one stream per replica. No call has its own goroutine or timer; contexts
are polled. Single reads are packed into shared entries and compared per ID. An order goes to the source's leader and is watched at one
follower of the destination. Each certificate is verified once.

Against scripted replicas in the same process, on one core of a busy machine, `BenchmarkSubmit` took 17.3 µs per order and `BenchmarkRead`
3.7 µs per read, replicas included. These figures misled: on 32 cores with 160 processes, the first load generator took 139 µs per transfer
with signing and checking. Its profile was flat, and dominated by cold caches and wake-ups.

## Fixed intervals were a wrong guess

The first version lingered 10 ms, asked all four replicas after 300 ms of silence or after 1 s, asked the fourth replica for a read after
60 ms, and ordered a read after 1 s. With 40 ledgers the latency passed those thresholds, so a slow network got up to four times the
requests, and followers verified them one by one.

Now each interval is a bounded multiple of the ledger's recent latency (`client/pacing.go`), early repeats have a budget of 5% of requests
plus 10 per scan, a watch waits for other entries, and a read mismatch joins the next batch instead of going to the fourth replica.
A broken connection still fails over at once. One repeat after 3 to 10 s ignores the budget, or a leader that falsely claims acceptance
could hold a client to 5% of its rate.

Six ledgers, 12,000 transfers offered at 2,000/s, alternating runs on an overloaded 8-core machine:

| | Fixed intervals | Adaptive |
|---|---|---|
| Client write calls | 9,024; 9,303; 9,245 | 4,319; 4,598; 4,089 |
| Client CPU with set-up, s | 3.23; 3.08; 3.44 | 2.50; 2.62; 2.50 |
| Transfer p99, ms | 590; 504; 532 | 541; 520; 598 |
| Read p50, ms | 15; 12; 14 | 33; 28; 39 |
| Read p99, ms | 174; 63; 101 | 94; 82; 116 |

The cost is read latency. These changes were measured only together, and this run did not reach the collapse that they address.
Replacing the table of open calls by a ring was not built: its lookups were 4% of the generator's profile.

## Outcomes

- **An order ID does not name its destination.** Watching all ledgers for the ID would let any dishonest ledger certify a false `Settled`.
  `GetOutcome` first fetches the request, which the ID authenticates, and then watches the right ledgers. The price: an order that no
  ledger ever committed is `REFUSED` by ID alone only when all ledgers answer.
- **Expiry with a short archive.** A replica's archive had to reach two hours before the deadline. A fault run with 32 MiB of retention then
  left 602 operations without an outcome, although they were seconds old. Comparing clocks would make safety depend on them. Instead the SDK
  records, when it builds an order, a height that it has already seen certified, and replicas report where their search started. The same
  fault run then had no failed operation and no violation. Recording it
  at first submission was rejected, because another party may have submitted the order earlier. A client that has verified no header of that
  ledger, such as a new command-line process, still gets `ErrPruned`.
- **Finding the controller.** Taking the highest version would let a dishonest ledger hide a receipt behind an invented tombstone. An
  `ACTIVE` record wins; two untainted ones are an error.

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

## Retries still multiplied the load

A 32-core run that fell behind at 70,000/s showed what the budget did not cover. An outcome that was 3 s late, a disconnected leader and a
fifth `OVERLOADED` each sent the order to all replicas, and followers verify such orders one by one. The read estimate was never sampled,
so a slow or distant ledger also got every read four times and, after 1 s, as a request. Now every broadcast needs the budget, and an
order without it goes to one more replica after an error or after 10 s. `TestBacklogDoesNotMultiplyLoad` counts the messages per order,
for 20,000 orders in simulated time:

| Case | Before | After |
|---|---|---|
| The source has accepted and the destination is slow, 9 s | 4.00 | 1.13 |
| The same, or a false acceptance, 11 s | 4.00 | 2.10 |
| Silent ledger, 9 s | 4.12 | 1.14 |
| Leader down, 2 s | 3.00 | 1.02 |
| All replicas overloaded, 12 s | 34.32 | 11.75 |

The cost: beyond the budget, a leader that falsely claims acceptance delays an order by 10 s instead of 3 s. The read estimate samples the
second answer, because the third could be a liar's.

The linger no longer counts the round trip to distant sites, is twice as long for a client with many calls in flight, and is cut short by
a batch of 64 KiB. This was not measured alone.

## Cache misses

At 75,000/s on 32 cores, completing one transfer followed about twenty pointers to objects that had been written 200 ms earlier. Trackers
now live in pages, entries are encoded when queued, expected outputs are computed at submission, and a Merkle path is hashed only up to
where it joins the previous one. [load-generator.md](load-generator.md) has the gain.

The replicas' side of client traffic was about 13 µs per transfer in that profile: 7.5 in gRPC and its system calls, 2.7 in serving reads
and the rest in watches. Two designs were not built. Omitting shared path hashes on the wire should save about 1 µs, but needs a
negotiated format. Replacing gRPC by the replicas' framing would not remove the system calls, which are most of its cost.

## A controller that hides its taint

`Read` and `holdings` returned the controller's `tainted_by`, so a receipt at a ledger that all others knew to be faulty looked clean.

| Option | Why not, or why |
|---|---|
| Ask all ledgers on each read, as `show` does | 120 queries per read. |
| Poll all ledgers once a second | An occasional reader waits for a poll on each read, and longer if a ledger is down. |
| **Replicas report their faulty set in every response, and push a change** | No cost while the set is empty. Only a client's first read waits. |

The client verifies the evidence, so one replica's report suffices and a false one has no effect. A read still succeeds if no other ledger
is reachable, because a receipt must stay readable while unrelated ledgers are down; `AddTaint` and `show` report that case. The change
would have let the fault tests pass as soon as any one ledger had the evidence, so they now call `ReadClaims`.

## Outcomes

- **An order ID does not name its destination.** Watching all ledgers for the ID would let any dishonest ledger certify a false `Settled`.
  `GetOutcome` first fetches the request, which the ID authenticates, and then watches the right ledgers. The price: an order that no
  ledger ever committed is `REFUSED` by ID alone only when all ledgers answer.
- **Expiry with a short archive.** A replica's archive had to reach two hours before the deadline. A fault run with 32 MiB of retention then
  left 602 operations without an outcome, although they were seconds old. Comparing clocks would make safety depend on them. Instead the SDK
  records, when it builds an order, a height that it has already seen certified, and replicas report where their search started. The same
  fault run then had no failed operation and no violation. Recording it
  at first submission was rejected, because another party may have submitted the order earlier. A client that has verified no header of that
  ledger, such as a new command-line process, still gets `ErrPruned`. That is an error and not a wrong answer, and it needs a retention size
  or archives that are being rebuilt, so it stays.
- **Finding the controller.** Taking the highest version would let a dishonest ledger hide a receipt behind an invented tombstone. An
  `ACTIVE` record wins; two untainted ones are an error.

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

Now each interval is a bounded multiple of the ledger's recent latency (`internal/clients/tracking/pacing.go`), early repeats have a budget of 5% of requests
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

The client verifies the evidence, so one replica's report suffices and a false one has no effect. The change
would have let the fault tests pass as soon as any one ledger had the evidence, so they now call `ReadClaims`.

A read at first succeeded if no other ledger was reachable, and so returned the controller's claim as if it were verified. Open streams
prove nothing, because a partition leaves them open. A read now needs another ledger's report of the last 2 s. A busy client has one anyway,
and a quiet one asks for it. Without it the read returns its views and `ErrTaintUnverified`. A flag in the view was rejected, because
existing programs would ignore it. Commands that build orders do not need the report, so receipts keep moving within a lone ledger.

## A planted record

A liar can store a record under any ID. The views alone cannot tell "A exported it to B, which is down, and the liar C claims version 2"
from an honest path through B to C.

| Option | Why not, or why |
|---|---|
| Fail while any ledger is down | One of 40 operators would stop every search. |
| Fail if an export leads to a ledger that is down | Endorsed receipts would still depend on each earlier controller. |
| Compare versions, or the label's removed ledgers | The liar chooses both. |
| **Compare the backing with the exporter's, and ask an issuer's registry** | The issuer accepts one continuation. It costs nothing unless an export is unexplained. |

An ID does not name its issuer, so a receipt that never left a ledger that is down leaves no export to compare with. Every result of a search
that missed a ledger is therefore marked as unverified. The price of the rule: while an earlier controller is down, an unconfirmed, consumed
or redeemed receipt needs `--ledger`. So does one whose issuer runs a release without the registry query.

## Expired orders without a fault

One peak run retried 165 expired orders. The guess was a submission that the SDK never repeats. Reading the SDK, the pool and the channels
found none: every unanswered entry goes to another replica within 10 s. A run on 4 ledgers with 1.5 million receipts and 15 s deadlines, in
which a random 60% of the replicas were repeatedly paused for 0.5 to 2 s, had no retry and a longest transfer of 2.2 s. The cause is unknown.
The set-up has up to 262 issue batches in flight, so one long disk stall would explain the count. Reports now have `setup_retries`.

The reading did find that a client asked only once for a view that one replica claimed, and could keep sending to a replaced leader. That
replica forwards the orders, so this delays them and loses none.

## A ledger that is down

Three couplings reached unrelated orders. The runs have 4 ledgers and 300 transfers/s, with one ledger killed for 15 s, and alternate old and
new on 8 cores at a load average of 30 to 47.

| Coupling | Measure | Before | After |
|---|---|---|---|
| The generator's limit on unfinished operations | Unrelated p99 with 300,000 reads of that ledger, ms | 11,403; 11,272; 13,238 | 446; 483; 492 |
| The generator retried `destination_unresponsive` after 15 ms | Retries | 1,877; 1,876; 2,334 | 821; 1,117; 963 |
| Each scan visited every stuck order under the session's lock | `BenchmarkScansDuringOutage`: ms per second for 100,000 orders | 74; 81; 83 | 18; 18; 20 |

Fewer retries did not lower the unrelated p99 at this rate: 373; 459; 500 ms before, and 360; 508; 549 after. None of the three is shown to
explain the 1.8 s of one run at 30,000/s. Its outage was too short to reach the limit, and that machine had 2.1 s without a fault.
Stuck calls also lengthen the linger of other ledgers, but that is capped at 100 ms and was left.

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

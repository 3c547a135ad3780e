# The event loop and the fixed limits at 300,000 transfers/s

## Problem

With a window of blocks, the execute stage owns the tables nearly all the time. Admission, watches, reads and the sending of deliveries all read them, so they took turns
with execution. At 107,000 transfers/s on a cluster, the busiest leader's loop was also 25% busy, which extrapolates to 70% at 300,000/s. Several limits had been set at 30,000/s.

## Without the tables

| Work | Options | Choice |
|---|---|---|
| Admission | Queue a request unchecked, since execution ignores a repeated one; or look up a batch between two blocks | The lookup. Without it, replays of signed requests would fill the log. It costs up to one execution of latency. |
| Watches | A filter of recent decisions on the loop; or a lookup | The watch starts at once, so no later commit escapes it. A batched lookup then finds an earlier event. A filter would cost an insertion per event on every replica. |
| Reads | Stall the window until the tables equal the committed state; or read the executed state and hold the answer | Hold the answer until that block commits, and read again after a revert. Otherwise any reader could close the window. |
| Deliveries | Encode them between two blocks; or keep the committed batches on the loop | A cache of 48 MiB. Waiting for an execution would delay each hop. The tables serve only after a restart or a long outage. |

The rejected options were not built. No choice has a gain of its own, because the window needs all four.

## The loop's time

Two ledgers on 8 virtual cores, 40,000 transfers/s offered, ledger 0 without `shared_machine`; CPU profiles of 16 s, three alternating rounds. The host was overloaded
(load average 80 on 32 cores), and the leader committed 12,700 to 20,300 requests/s, so the rates say nothing. Figures are µs of the loop's CPU time per request,
without small blocks' execution and the lookups. The smaller rows have 1 to 30 samples each.

| | Before | Prefetched maps | Also deliveries verified in the background |
|---|---|---|---|
| Leader | 3.7; 3.8; 3.9 | 3.0; 3.7; 3.2 | 3.5; 3.4; 2.9 |
| Its admission and removal from the pool | 0.89; 0.91; 1.01 | 0.55; 0.65; 0.77 | 0.44; 0.49; 0.57 |
| Its selection of deliveries | 0.48; 0.31; 0.42 | 0.22; 0.43; 0.36 | 0.05; 0.07; 0.04 |
| Follower | 2.4; 2.8; 1.6 | 1.4; 2.1; 1.5 | 2.1; 2.3; 1.8 |

- **Maps by order ID.** Cache misses in Go's map were a quarter of the loop. `idmap` prefetches 16 operations ahead. The third column also deletes a committed request's key while it is cached.
  The followers' gain is within the noise.
- **Deliveries** are verified in the background from 128 KiB or 21 of them. That moves the work and the wait for it, and saves no CPU time. The leader's total does not show it.
- **One lookup per order.** The leader looked up each order three times on the execute stage: to admit it, for its watch, and after its commit. The last two took 0.20 and 0.25 µs in one profile each.
  The first lookup now serves the watch, and the last runs only after a block that left an order undecided. That was not timed afterwards.
- **Events** took 0.54 µs per request to compress in the commit. A background task now does that while the votes travel. As a task of the execute stage it would lengthen the stage that limits the rate.

On a cluster at 300,000/s (8 cores with IFMA, one run, before the last item), the busiest leader's loop was 36% busy at 70,000 requests/s, and a follower's used 0.23 cores.
The leader's 2.5 s of samples in 8 s were: commit 0.97 (of which compression 0.30), proposal 0.41, client batches 0.23, admission 0.15, parsing of deliveries 0.14, and tracing 0.10 inside the commit.

## Limits

These were found by calculation, and no run shows a failure with the old values.

| Limit | Was | Need at 300,000/s | Now |
|---|---|---|---|
| Unanswered calls; one certificate gets half | 64 MiB | About 30 MiB, and over 100 MiB during a change of leader | 1/32 of the memory, up to 512 MiB |
| Commits in memory for the archive | 128 MiB | Two windows of 64 blocks, 400 MB | 1/32, up to 1 GiB |
| Pause of the archive's encoder | 60% of the blocks' time | The encoding takes 40 to 50% | Less the estimated work |
| Events for late watches | 4 MiB | 75 MB for the 3 s of a failover | 3 s, up to 128 MiB |
| Send queue inside a ledger | 32 MiB | The window of blocks alone is 32 MiB | 64 MiB |
| Log segment | 32 MiB | A rollover twice a second, each copying the window | 128 MiB |
| Heap headroom | The live heap | | Up to 256 MiB more, for a collection every 4 s |

A replica with `shared_machine` keeps the first two and its heap policy. At first it also got the larger cache of events. 40 ledgers on 32 cores with 20 million receipts, at 55,000/s offered,
then peaked at 44.1, 47.2 and 45.2 GiB, against 35.7, 35.8 and 37.2 before the window, the partitions and these changes. Its cache is now 8 MiB, which changed little: 45.4, 45.1 and 43.9 GiB.
Those three runs were overloaded, at 39,000 to 41,000/s; the first three made 31,000, 48,000 and 55,000/s, with falling steal time. **Most of the 8 GiB is unexplained.** Coarse heap profiles
of 8 ledgers suggest buffers that grow with the larger blocks: received frames, the archive encoder's streams, and the partitions' write buffers.

At 200 transfers/s on 40 ledgers, before and after all those changes and a shorter block interval, the replicas used 5.9, 6.1 and 5.9 cores against 5.9, 6.5 and 6.3.
The p50 was 29, 33 and 30 ms against 23, 28 and 26, and the p99 156, 152 and 147 against 133, 162 and 147. The reads' p99 was 25, 24 and 27 ms against 31, 36 and 28.
Right after a set-up of 20 million receipts, an earlier commit had a worse p99: 258, 295 and 256 ms against 182, 244 and 170.

These suffice at 500,000/s: gRPC's windows (4 MiB and 16 MiB, at least 130 MB/s at 30 ms), a channel's window (8 MiB against about 3 MB in flight), the query budget
(reads take 5% of a core), and the grouped decisions (8 million against 4). Backpressure starts at an outbox of 2 MiB, which the busiest pair may reach, but only limits senders whose
messages fill that outbox. Linux's default send buffer of 4 MiB allows about 100 MB/s at 30 ms, against 82 MB/s of proposals per follower.

## The rest of the leader's CPU time

In the same cluster profile the leader used 4.4 cores: execution 1.7, signatures 0.53, archive 0.50, loop 0.31, snapshots 0.17, decoding of messages 0.17, sending 0.14, compression of blocks 0.09, index 0.05.
The archive's encoder was partly reading from the log, so it had a backlog.

| Option | Result |
|---|---|
| **No compression of the log while the CPUs are busy and the disk is not** | Chosen. It took 2.8% of the CPU time in that profile, for a third fewer bytes. The gain in rate is not measured. |
| 4,096 wide signature tables instead of 512 | 6.17 to 5.99 µs per signature on AVX2 after a million, and slower at first, for 100 MB. Rejected. |
| Larger tables of the base point (0.8 and 6 MB) | 6.17 to 5.77 and 6.01 µs. That is under 1% of the leader, and 160 replicas would each need the cache for it. Rejected. |
| Compressed proposals | Not built. Sending cost about 8 ns per byte on that cluster, and compression costs 2.4 ns for a third of three copies: 2 to 4% of the leader, and a loss on a real network card. |
| Followers forward thirds of a block | Not built. It saves the leader about 10%, but each block would wait for the slowest follower, and machines with 50% of steal time are common. |
| Replicas take turns encoding the archive | Not built. Each would still verify every frame, a quarter of the work, and receive it. That leaves about 5%, for a protocol between the stores. |
| **Postponing the archive while the machine is saturated** | Chosen, after a 10-minute run showed 0.70 to 0.83 cores for it on each replica, 16 to 20% of all. It is meant for peaks, and for draining the backlog of a failover. **It saves nothing in the long run:** a run that saturates a replica for less than 16 GiB of log ends with that work undone. The gain is not measured. |
| Prefetching in the archive's encoder | Not built. Cache misses in its reference tables are a quarter of its time, or 4% of the replica's, and only a part can be known ahead. |
| No archive while the log fills half of the retention size | Not built. In that run, the log and the archive together had about 1 GB, so files were pruned soon after their encoding. Such a rule would help only a benchmark. |

## Wrong guesses

- Shedding first ignored all proposed requests, so that a slow link would be no backlog. The window then hid up to 65,000 queued requests. A block now counts while it waits for the leader's execute stage.
- `TestOverloadIsRejectedAndDrains` failed once on an overloaded host, with 21,481 errors where it needs a quarter of 100,000 orders. The pool of its devnet had not grown. With a window, about 52,000 orders
  can be pending or answered unseen when the last one arrives, so only 15,000 errors were certain. It now sends 160,000 and needs a quarter of those; four runs had 60,000 to 71,000.
- The loop's busy time on the test machine was three times its CPU time. An execution trace showed no lock and no system call behind that; the host's other processes were the likely cause.
- The leader seemed to verify signatures twice. The second set is that of the owners in other ledgers' `Export`s.

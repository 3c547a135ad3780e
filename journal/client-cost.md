# The CPU time of clients and of the gateway

The goals were to halve the client side of a transfer, and 30,000 trades/s through one gateway on 8 cores. **The first was missed. A trade file
met the second in one of three runs, and single requests missed it.** Runs on 32 cores had IFMA, 40 ledgers, no root, a retention of 32 MiB and
almost no steal time. "Before" is the same commit with these changes reverted. The 8-core machine had a load average of 15 to 35, so only
shares of its profiles mean much. No change was timed alone.

## SDK and load generator

| Change | Share of the generator's profile; 8 cores, 10 ledgers |
|---|---|
| `GOMAXPROCS` follows the generator's CPU usage; the SDK's timers share a grid of 5 ms; operations start every 4 ms instead of 2 | Scheduler: 17% before, 5.5% after, in a slower run |
| The SDK's system calls bypass the Go scheduler, as the replicas' do | Monitor thread: 6 to 7% before; not profiled after |

The grid and the interval [showed no gain](admission-control.md#the-clients-cpu-no-gain) without the thread limit, and may add nothing to it.
Signing is 7% of the profile with IFMA and 11% without. One pair of runs on 32 cores, `measure -receipts 2000000 -rate 30000 -seconds 10 steady steady:rate=70000`:

| | Before | After |
|---|---|---|
| 30,000/s: generator, µs per transfer | 78 | 66 |
| 30,000/s: p99 of transfers; of reads, ms | 190; 47 | 186; 44 |
| 63,000/s saved: generator, µs per transfer | 45 | 44 |

The replicas' side is unchanged. Submissions, watches and reads already share one frame per linger, and outcomes one per block. Most frames are
those of reads, three per ledger and linger in each direction. These options were not built:

- Two replicas per read are not enough: they could be the liar and the one that did not vote.
- A longer linger would exceed the reads' 50 ms.
- Plain frames instead of gRPC would save an estimated 20 µs at the peak and 5 at saturation, over both sides. Replicas would have to serve both protocols.

## Gateway

Eight cores allow 267 µs per trade. A floor is about 90 µs: 45 for the SDK with signing, and 45 for a new store. HTTP adds about 55 for a single request.

| Change | Share of a batch's profile, before and after; 8 cores |
|---|---|
| A heap ballast of 512 MiB, and huge pages | Background collection, sweeping and stack growth: 14%; 6% |
| A cache of valid recipient keys | 3.5%; under 1% |
| A chain's next trade uses the certified outputs of the previous one, without a read | About 4.5%; 2%. It also saves a linger and a round trip. |
| A search keeps no view for the 39 ledgers without a record | Not separated |
| Idle connections are in a map. The list was searched twice per request, under one lock. | Single requests: 1.8%; 1.1 to 1.7%. It matters only with thousands of idle connections. |

`measure gateway-batch gateway:connections=4000,seconds=8` on 32 cores. The second run, and the start of the third, were profiled. The third reused the second's store.

| | Before, one run | After |
|---|---|---|
| Trade file: trades/s | 26,024 | 29,913; 40,852; 27,992 |
| Trade file: µs per trade | 250 | 171; 148; 198 |
| Single requests: trades/s | 15,794 | 16,161; 16,733; 17,614 |
| Single requests: µs per trade | 360 | 298; 273; 321 |

Single requests are limited by latency first. With 4,000 connections, 30,000/s needs 133 ms for a read, two syncs and three blocks; they take about 240.
Their CPU time would stop them at 25,000 to 29,000/s. It is flat: HTTP 18%, the store 18%, JSON 8%, replicas' responses 7%, signing 5%.
A run with 12,000 connections failed with `EOF`, probably because a limit of 20,000 descriptors lets the gateway keep only 2,500 idle connections.

Building a single request from the remembered state would save the read. It was rejected: a stale state would use up the idempotency key, where
`precondition_failed` promises that nothing is signed.

## The store with age

Files of orders keep the size of their first compaction. After 3 million trades the store had 449 files, which is 15,000 per hour at the peak, each with
metadata in memory. With files of 64 MiB that end after the last order it had 51, at the same 56 µs per trade. That run was half as fast,
and reopened in 4.2 s instead of 2.3; I did not separate that from the machine's load.

`BenchmarkTrades -benchtime 1000000x -prior-keys N` on 8 cores, one run each. The earlier keys have no orders, and were in the page cache.

| Earlier keys | µs per trade | Trades/s | Memory, MiB | Reopening, s |
|---|---|---|---|---|
| 0 | 72 | 46,000 | 286 | 0.9 |
| 30 million | 96 | 48,000 | 515 | 0.2 |
| 40 million | 119 | 23,000 | 842 | 0.1 |
| 30 million, and new keys with a `-key-prefix` | 58 | 48,000 | 329 | 0.2 |

**The cost of random keys is not flat.** Each lookup reads a block of the last level, for which Pebble uses no filter, and compactions rewrite old keys.
A filter there would take 125 MB per hour at the peak. Memory grows until the block cache of 512 MiB is full, and then with the file count. Reopening
did not grow at these sizes. 100 million keys were not measured.

## The generator's budget of 35 µs

**It is missed.** The generator took 45 µs per transfer with IFMA on 8 shared cores, and 50 without IFMA on 32. No function has over 4% of the profile, apart from system calls.

| Part | Share |
|---|---|
| gRPC, TLS, system calls and the scheduler | 27% |
| Outcomes: proofs, comparison with the order, and the model | 19% |
| Submission: the limiter, encoding and three trackers | 16% |
| Building orders and starting reads | 12% |
| Signing | 8% |
| Reading the trace | 8% |

Most of the samples outside the kernel are cache misses, because an order's 1.2 KB have left the cache when its outcome arrives. Three generators ran at the same time against one
network, at 5,000/s each, so that they shared the host's noise:

| Version | µs per transfer |
|---|---|
| Before | 54.7; 56.8; 63.7 |
| Operations and tasks are prefetched whole, in batches | 51.4; 51.0; 61.3 |
| And a full batch lingers a third of the usual time, instead of 10 ms | 57.7; 53.9; 62.6 |

The last was dropped: it showed no gain at that rate, and adds latency. The generator also asks the limiter before signing only while it is being shed, which was 2.4% of the profile.
What remains needs fewer messages per transfer, or smaller proofs: each outcome carries its own Merkle path, and the client copies and keeps it.

A later look found no larger item. With IFMA the generator took 36 µs per transfer on 10 ledgers at 25,000/s, and 58 on 40 ledgers at 12,000/s, where gRPC, TLS and system calls are a third.
Three more prefetches, in the goroutine that reads the trace and after a read, are in `experiments/generator-prefetch`. Side by side they took 33 and 31 µs, against 31 and 35 without them.

## Auditors with many ledgers

A devnet's auditors together took 0.16 cores on 60 ledgers at 20 transfers/s, and 0.20 at 3,000/s. On 10 ledgers at 17,000/s they took 0.17. The fixed part is two queries per ledger every 0.4 to 1 s, and a scan that is limited to 25,000 receipts
a second whatever the size. An auditor must read every ledger, so that part cannot follow the traffic, but it extrapolates to about half a core at 200 ledgers. Nothing was changed.

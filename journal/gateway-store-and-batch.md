# The gateway's store and the batch

The gateway wrote a file, with two syncs, for each idempotency key, and read all 40 ledgers to find each input. The target is 30,000 trades/s on
8 cores, which allows 267 µs of CPU per trade. **The runs below miss it.** [client-cost.md](client-cost.md) has later ones.

## The store

Several gateways may share a profile, and keys never expire. I chose by reading, and built only the last of these:

- SQLite is safe across processes, but a B-tree rewrites a page for each random key, and reads one from disk once it outgrows memory.
- bbolt has that cost, and one process.
- Pebble, an LSM tree, also has one process. The lock holder serves the others over a Unix socket, and they take over when it exits.
  The price: gateways of one profile need one host, and a paused holder stops the others' keyed requests.

Keys map to 64 bytes. Requests and proofs are under the order ID, which starts with the deadline, so old ones are seldom compacted. My first layout put
keys before orders, so a flushed file could span every old order. Pebble shows a write to readers before it is synced, so a concurrent retry
could have sent an order that a power loss then forgets. A lock per key covers the sync; without it `TestVisibleBindingSurvivesPowerLoss` fails.

`BenchmarkTrades` with 2 million random keys on 8 threads stored 80,000 trades/s, at 89 µs each in the second tenth and 102 µs in the last. Larger stores are not measured.
A trade took about 0.7 KB in a run of 15,000.

## The batch

A trade's `id` is its idempotency key, so a batch has no state of its own. A malformed line rejects the file, because it could be a link of any chain.
With plain retry rules, a crash would refuse the thousands of trades that were stored but unsent, and skip their chains. So the batch signs those again,
by a compare-and-swap that competes with recording the refusal. After SIGKILL a fifth into 15,000 trades, and a pause past their deadlines, the resent file
saved all of them, and each receipt had the expected version.

## Measurements

`measure -ledgers 40 gateway:connections=2000,seconds=6` and `gateway-batch`, unprivileged, on one 32-core virtual machine that also ran the
160 replicas and the load. The gateway had 8 threads. The host was busy: steal time was a quarter of the time used. These are single, short runs.

| Gateway | Trades/s | p99 | CPU per trade |
|---|---|---|---|
| b3ceb6e, single requests | 1,673 | 1,852 ms | 2,769 µs |
| with the store and proofs | 2,937 | 1,454 ms | 2,012 µs |
| and remembered controllers and shared searches | 10,843; 7,960 under a profiler | 660; 1,530 ms | 484; 578 µs |
| the same with 8,000 connections | 8,377 | 2,265 ms | 640 µs |
| batch of 300,000; of 180,000 | 14,018; 17,251 | | 415; 352 µs |

I expected the files to be the worst gap; the search was twice as large. `GOGC=300` gave 17,002 and 13,292/s for batches and 10,443 and 6,668/s for
single requests, which is noise, so it was dropped.

What remains is flat. Of a batch's CPU, the store has 19%, garbage collection 16%, building and signing 14% (the signature 4%), receiving from replicas 8%, and
JSON 7%; first touches of memory are 12%, spread over those. Single requests add about 18% for HTTP and its sockets. A batch on 4 ledgers
on the 8-core machine took 214 µs per trade, of which resolving owners' names was about a tenth; a batch now resolves each once.

After these runs, the store began to commit each group of writes as one sorted batch. In three alternating runs of 200,000 trades, the last tenth went from
70, 84 and 81 µs to 56, 56 and 81 µs. The next step would be a batch without a goroutine per trade, which builds a chain's next order from the previous outcome instead of reading it.

The final code (4e3a3f1) ran three times each, alternately, on another such machine with 5% steal time. The hosts differ, so the gain over the table is not that of the code alone.

| Load | Trades/s | p99 | CPU per trade |
|---|---|---|---|
| `gateway-batch` | 22,394; 23,147; 20,876 | | 256; 251; 268 µs |
| `gateway:connections=4000,seconds=8` | 17,988; 17,223; 15,583 | 1,404; 1,324; 1,138 ms | 319; 340; 384 µs |

Each run starts a new gateway on the same store, so it includes opening the store and 160 connections. The gateway used under 6 of its 8 cores on average. Single requests
became dearer as the store grew to 1.3 million trades; I did not separate that from the host's noise.

## Under the commit protocol of rules version 4

All runs shared 3 cores between the replicas, the gateway and the load, on a machine with a load average of 50 to 120 from other work. Rates therefore vary by a
factor of two, and only the gateway's CPU time per trade separates the options. No run had 8 free cores.

| Case | 877c948 | Version 4 |
|---|---|---|
| `transfer` of one receipt, 4 ledgers, median ms | 672; 680; 682 | 101; 99; 151 |
| `transfer` of 1,024 receipts | 764; 760; 838 | 248; 311; 336 |
| `transfer --fast` | | 92; 292; 377 |
| `order cancel` of 1 and of 1,024 receipts | | 79; 67; 94 and 84; 77; 103 |
| Trade file of 10 chains of 30 sales, trades/s | 23; 32; 18 | 185; 46; 31 |
| Trade file of 30,000 chains of 3, 10 ledgers, trades/s | 7,377; 4,662; 3,977; 7,109 | 6,621; 5,617; 3,141; 7,232 |
| 2,400 connections, requests/s | `EOF`; 4,531; 2,102 | 3,532; 3,573; 2,225 |

The first figure of version 4 in the small cases precedes the pacer's change for busy shared machines. Alternating the two builds at a load of 150 gave 77 against 290 ms for `--fast`.
So the protocol helped wherever a user waits, and not at all where the cores were full. In the large file, the gateway took about 45% of them.

| Option | CPU per trade, µs | Result |
|---|---|---|
| Omit two lookups of missing files per key | 7% of a profile | Kept. Its gain is below the noise. |
| Also reuse the goroutines that call the store, whose stacks' growth was 8 to 15% of a profile | 246; 305; 246 against 279; 334; 295, but then 214; 423; 387; 335 against 216; 256; 443; 182 | Dropped. The first three pairs misled me. |
| Run 4,096 trades at once instead of 16,384 | 192; 197; 172 against 305; 245; 335 | Rejected: it would cap a file at 5,000/s across sites, and let one outage stop it. |
| Start with 2,048, and grow that only while the rate rises or trades stall (with the first option) | 239; 207; 194; 207 against 399; 291; 358; 296 | Chosen. Trades/s were 5,225; 4,266; 5,483; 5,791 against 3,427; 4,392; 3,604; 4,364. |

With 16,384 trades at once, each waited for seconds. Every collection scanned and shrank their stacks, and a chain's output was too old to use without a read.
The window's price is that a file takes some seconds to reach 16,384 during an outage or across distant sites. Those two cases are tested only in a model.

# The cost of a gateway's request, and of the other interfaces

**Goal.** 30,000 single requests per second on 8 cores, which allows 267 µs each and needs about 230 to leave room for bursts. It was first missed by 2 to 11%, and then met.

The limit is an estimate of about 130 µs: 55 for `net/http` and its three system calls, 45 for the SDK with signing, and 30 for the store's two writes of under 2 KB in all.

## Changes

The first profile was flat: HTTP 16%, the store 19%, of which lookups 11%, allocation and collection 15%, stack growth 5%, JSON 7% and signing 4%. The runs below shared 8 cores with
4 ledgers on a busy machine, so only CPU times and shares of profiles mean much. Each is one run.

| Change | Its gain |
|---|---|
| A Bloom filter of the store's keys and orders, one decoding of the body, `goccy/go-json`, and no second goroutine to store a proof | 338 to 300 µs per sale. Lookups fell from 11% to under 2%, and stack growth from 5% to 1%. The parts were not timed alone. |
| Also two `stat` calls per owner's name, and a cache of valid keys | Names: 8.7% to 4.3%. A trade file: 270 to 197 µs, with the first row. |
| A new trade's writes start in the caller's goroutine, and concurrent signatures share a batch | 299 to 285 µs. Signing: 4.8% to 3.3% with IFMA. |
| Memtables of 16 MiB instead of 64 | Reopening: 0.34 to 0.08 s. `BenchmarkTrades`: 50 to 54 µs, before level 0 was allowed to grow as much deeper. |
| The filter loads the bindings first, and skips the orders that expire within 30 s | After a restart with 300,000 trades: 351 to 262 µs for the first part. The scan of orders was then 15% of the profile. |

A numeric `id` has up to 19 other paddings, each of which was two database lookups and a goroutine. The filter answers those too.

The first filter was used only once it was complete, and its scan began with the orders. On a saturated gateway that scan got too little CPU time: a run right after a restart took 355 to 380 µs
and reached 19,000 to 20,600/s. That run, and the first two rows in [performance.md](../docs/performance.md#gateway), precede the last row. An earlier one after the first two rows, on a host that
stole up to half of the time, had 9,700; 21,200; 22,600 trades/s from a file, and 11,800; 16,000; 21,500 single requests.

### Checks of owners' files

The four `stat` calls of a sale were 6% of the profile. A cache with a lifetime would sign for a contact that was just replaced. A build instead uses the cached names unchecked, and checks them before it signs.
It accepts another request's check that started after its own start, and under load there is one, because the read of the inputs takes milliseconds. After a change it builds again.
In the same step, an idle connection keeps its entry in the pool, which was 2.5%, and an outcome is encoded in reused buffers, which were 9% of the allocated bytes.

Two gateways ran at the same time on 8 shared cores, each against two ledgers of its own, at 5,900 to 6,900 sales/s.

| Change | µs per sale before | After, in the same runs |
|---|---|---|
| Shared checks of names, the pool and the buffers | 244; 237; 228 | 220; 222; 215 |
| A collection every 3 s instead of every second, within the same limit of 512 MiB | 228; 221; 212 | 217; 209; 201 |

The second change gains less at 30,000/s, where that limit allows a collection only every 1.7 s, by our estimate. On 8 cores of its own, the gateway had saved 26,671; 29,321; 27,874 of 30,000 requests per second before these changes, at 261; 239; 252 µs and a p99 of 0.9 to 2.3 s.
`7bd42bf7` [carries that rate](../docs/performance.md#gateway), but the two were not alternated.

## What stands in the way

No function of ours is above 5% any more. Reading and answering HTTP is about a fifth, and allocation and collection of about 25 KB per request another fifth. A request wakes a goroutine
about seven times, each with a cold stack and heap, so a 130-byte body takes 8 µs to decode. The next step would be a pipeline of stages that each handle a batch, as the load generator has at 45 µs.
It needs an asynchronous wallet, and was not built. Nor was a cache of limited tokens, whose file is read for each request; the measured runs use the token file.

## Other interfaces

Milliseconds on 8 shared cores, the median of three or a single run. The machine's load changed between runs, so only large differences count.

| Call | `877c948` | Before this work | After |
|---|---|---|---|
| `show`; `transfer`; `holdings`, 4 ledgers | 70; 98; 128 | 66; 88; 89 | see below |
| The same, 40 ledgers | 270; 266; 256 | 82; 97; 189 | 114; 100; 163 |
| `import --dry-run` of 1 million rows | 13,400 | | 4,300 |
| `import` of 1 million rows | 35,000 | 27,000 to 36,000 | 12,500, also with shorter block intervals |
| `exposure`; `reconcile`, 1 million receipts | 4,750; 4,100 | 3,800 to 6,070; 3,050 to 7,700 | unchanged |
| First page of holdings, 1 million; 2 million | 3,083 | 86 | 110 for 2 million |
| A feed page of a busy owner | 560 | 495 | unchanged |

- Every command compiled a pattern for key names, which took 7 ms.
- The SDK waited 10 ms between the dependent reads of one command. With up to four early batches after a quiet period, `show` went from 69 to 56 ms and `holdings` from 60 to 51, as medians of 15 alternating runs. `history` and `reconcile` did not change.
- Nine tenths of that feed page are the lookup of references, within the replicas' query budget. Queries of 512 orders instead of 64 gained only a tenth, and were dropped.
- `exposure` still takes about 0.9 KB per receipt. Read in parts it would be [inexact](list-cursors.md) whenever any ledger merges, and its text starts with the totals, so it stays one listing. `reconcile` prints only sums.
- While other processes filled the machine, one sale after another took 50 to 70 ms at first, and then a steady 360 ms, from the CLI too. That looks like the replicas' pacing, and was not isolated.

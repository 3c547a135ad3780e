# The cost of the ledger's state machine

## Problem

A fast transfer is six steps (an order and five messages), each on four replicas. At 100,000 transfers/s the busiest ledger runs about
150,000 steps a second on one thread. The budget was 2-3 µs per step, about 1.2 KB of log per transfer and 170 bytes per receipt.

## Design

Hashing and signature checks need no state, so they run in a parallel stage. The serial stage uses tables and reused buffers.

- A receipt is a fixed 88-byte record, with a tail in a second table while it is unconfirmed or `OUTGOING`. One variable-size record would
  save a table operation, but it moves when its size changes, and a paged `holdings` scan could then miss a receipt.
- Timers with the same rounded due time share one record per block, so setting one costs no table operation.
- An issuer that is also the source or the destination updates its registry directly.

The first benchmark had three warm ledgers. Summed over source, destination and issuer, it counted 1,092 logged bytes, 9 index keys and
0.05 allocations per transfer. Record, registry entry and warrant take 155 bytes per receipt, without the hash indexes.

## Measurements

All on a shared 8-core machine that other work kept overloaded, so only figures of the same run compare. Benchmark variants ran at the
same time; each cell has three runs, in µs per transfer.

| Change | Stage | Before | After |
|---|---|---|---|
| Prefetch the records of the next 128 inputs (250,000 receipts) | serial | 16.0, 20.8, 23.6 | 14.4, 19.8, 21.0 |
| The same, when the issuer is a party | serial | 14.3, 34.0, 16.0 | 12.6, 41.3, 15.1 |
| A source that is the issuer skips the message to itself | serial | 12.6, 41.3, 15.1 | 12.1, 40.0, 14.1 |
| Slices inside the pooled message's allocation (dropped; `experiments/ledgerinputs`) | parallel | 25.0, 26.4, 18.9 | 21.7, 20.7, 18.8 |
| No pool at all, with those slices (dropped) | parallel | 21.7, 20.7, 18.8 | 32.6, 32.1, 26.1 |
| Keep only digests, and decode again in the serial stage | parallel | 18.8, 14.0, 10.3 | 9.0, 7.6, 6.9 |
| | serial | 30.9, 19.5, 18.1 | 25.1, 20.0, 21.0 |

On 10 real ledgers at 3,000 transfers/s, alternating, CPU seconds of both stages without signature checks, from 17 s profiles of all 40 replicas:

| Change | Before | After |
|---|---|---|
| Keep only digests | 8.5, 7.9 | 7.3, 6.8 |
| A cache of kinds instead of `unique.Make`, tombstones stored in the open export, no map in order validation, two more tables prefetched (measured together) | 6.4, 6.3, 6.5 | 6.3, 6.2, 6.7 |

On 32 cores with 40 ledgers, system-wide profiles gave the same code 16.7% of the machine at 21,000 transfers/s (255 µs per transfer) before
these two changes, and 18.5% at 49,000 (121 µs) after. That also includes faster hashing, a cheaper write digest and larger blocks.

## Wrong guesses

- **Pooling decoded messages avoids allocation, so it is cheap.** A decoded statement spans about 30 cache lines in 11 allocations. With
  160 processes they had left the cache by their next use, and even returning them to the pool showed in profiles. Decoding twice into
  one hot value is cheaper than keeping the result.
- **The benchmark predicts the cluster.** It gave 22 µs per transfer and replica set, so 88 µs for four; the cluster first took 255.
- **Removing the small items of a flat profile adds up.** Items worth about 9% of the profile gained nothing measurable. Probably their cache
  misses moved to the next reader of the same lines.
- **Execution never needs an input's digest.** The Merkle proof for an issuer's part of a basket does. Every script passed; the random
  schedules failed at seed 0 with a receipt that was never confirmed.

## From 20 to 12 µs per transfer

On 32 cores, execution was the largest cost of a transfer and also the busiest ledger's serial limit. Replay must reproduce certified
headers, so no event, message, write digest or snapshot page could change. `TestWorkloadResultsMatchReleasedRules` and
`TestScheduleResultsMatchReleasedRules` pin them. That fixes the 20 table writes of a transfer; only their cost was open.

`go test ./internal/ledger -run '^$' -bench Workload` runs one replica of each of 40 ledgers on the shape of the standard workload, with
baskets added, and evicts the private caches before each block. It gave 21 µs per transfer, or 84 µs for four replicas, where the
cluster took 90 µs.

One binary's runs differed by up to 25% on the shared machine. So for these tables all versions ran as processes on one core and took
turns after every two rounds of blocks. A cell has the three consecutive thirds of one such run, in µs of thread CPU per transfer.
Each row adds one change to the row above it.

| Change, at 1 million receipts | All ledgers | Mean | Busiest ledger |
|---|---|---|---|
| First release | 18.5, 21.6, 19.5 | 19.85 | 4.17 |
| Index buckets of one cache line, instead of linear probing | 17.4, 20.8, 18.4 | 18.88 | 4.07 |
| Prefetch instructions in a software pipeline, for more tables | 18.2, 20.8, 18.4 | 19.10 | 4.07 |
| Four of the five messages execute from their summaries, without decoding | 17.3, 19.0, 16.4 | 17.54 | 3.76 |
| Unrelated changes, among them the second-spend filter and inlined codec reads | 17.7, 19.9, 16.8 | 18.16 | 3.80 |
| Prefetches in batches of 64 inputs, instead of the pipeline | 15.7, 18.2, 15.3 | 16.39 | 3.37 |
| Short keys hashed and compared inline | 15.0, 18.1, 15.1 | 16.07 | 3.34 |
| The undo log holds inverse operations | 14.5, 17.2, 14.3 | 15.35 | 3.14 |
| Unrelated changes, among them cheaper decoders | 13.7, 16.7, 13.7 | 14.70 | 2.96 |
| Fast path: a single transfer executes on its encodings | 11.9, 14.2, 12.0 | 12.70 | 2.56 |
| Only the bucket of an absent key is prefetched; fewer struct copies; held Exports are not hashed again (together) | 11.2, 13.2, 11.8 | 12.06 | 2.35 |

Later changes, each against its predecessor in the same run:

| Change | Receipts | All ledgers | Busiest ledger | Kept |
|---|---|---|---|---|
| A label's sets are updated in place | 1 M | 10.12 to 9.80 | 1.98 to 1.92 | yes |
| Absent keys are queued too, and index segments prefetched | 6 M | 8.88 to 8.63 | 1.79 to 1.70 | yes |
| Index segments are adjacent in memory | 6 M | 8.63 to 8.44 | 1.70 to 1.67 | yes |
| `label.Set` as a struct, which stays in registers | 1 M | 12.06 to 11.54 | 2.35 to 2.24 | no: it breaks programs that index the public type |
| Index load limit of 65% instead of 80%, with the busiest registry near the limit | 5.1 M | 8.15 to 7.99 | 1.71 to 1.60 | no: it needs about a quarter more index memory |
| One copy less of each written record | 1 M | 10.17 to 10.12 | 1.97 to 1.98 | no |
| Prefetching the undo log's and the slabs' next bytes, with a cache of the last timer batch | 1 M | 10.12 to 10.07 | 1.98 to 1.97 | no |
| Prefetching four buckets instead of two | 5.1 M | 8.15 to 8.24 | 1.71 to 1.70 | no |
| Prefetching an order's registry keys only at its issuer | 6 M | 8.44 to 8.49 | 1.67 to 1.70 | no |
| No prefetching of keys | 1 M | 10.12 to 13.99 | 1.98 to 3.04 | no |

`experiments/ledger-execution` has the losing designs. At 6 million receipts, the first release took 15.0, 14.8 and 14.7 µs and
the final code 9.4, 8.8 and 9.0 µs: 39% less, where the aim was half. The busiest ledger's part fell from 3.33 to 1.78 µs, or by 47%.

The fast path was a second implementation of three steps. Tests executed each block both ways, and removed 17 of its conditions in turn.
One of those bugs survived at first, which led to the script `repeated_export`.

### Wrong guesses

- **Execution is mostly cache misses.** After the first three changes, which were aimed at misses and decoding, 88% of the cost remained and the
  profile was flat. A `Get` of a cached record took 27 ns and a `Put` 61 ns. Instruction counts matter as much as misses.
- **Prefetches must overlap execution.** A dependent random load took 246 ns, but a prefetch in a short loop only 8 ns. The pipeline
  that hid those 8 ns cost 38 ns per key.
- **Assigning a struct literal is free.** The compiler builds a large one in a temporary and copies it with 16-byte loads, which stall on the
  narrower stores just before them. The same holds for each copy of a `label.Set`.
- **The index's directory stays in the cache.** It did in the benchmark. At 20 million receipts on 32 cores, finding the bucket's address
  was 12% of the busiest ledger's execution.

## Removing the fast path

The fast path repeated who may spend, the conflict checks, the label update and the layouts of states, statements and one event. Each
change of the protocol would have needed two implementations that agree.

Now every order runs through the same handlers, and only the codecs know a layout:

- What a destination derives from the Exports alone (output states, joined labels, the event's inputs) is a `settlementPlan`. One function
  computes it: in the parallel stage for a single transfer, and during execution for other orders.
- A record keeps its state's encoding. The encoders of messages and events accept parts that the caller has already encoded.

**This costs speed; the aim was no loss.** Five runs at 4 ledgers and 1 million receipts, with the versions taking turns on one core, in µs per transfer:

| Stage | With the fast path | One set of handlers |
|---|---|---|
| Execution, all ledgers | 10.03, 8.89, 6.92, 8.96, 8.59 | 10.71, 9.44, 7.44, 9.55, 9.17 |
| Execution, busiest ledger | 3.85, 3.43, 2.61, 3.44, 3.29 | 4.17, 3.63, 2.85, 3.65, 3.54 |
| Parallel stage, without signature checks | 3.66, 3.27, 2.66, 3.53, 3.25 | 4.04, 3.62, 2.95, 3.74, 3.48 |

That is 7% more execution, and 3.5 µs more on four replicas, of the roughly 240 µs that a transfer costs in all.

The steps, as execution time relative to the fast path in the same run. Each "before" is the row's own predecessor in that run. Two processes
of one binary differed by up to 10% unless they shared a core, so **only differences above about 5% are established**.

| Change | Before | After | Runs | Kept |
|---|---|---|---|---|
| Only deleting the fast path | 1 | 1.31, 1.29 | 2 | |
| Records keep their encoded state; a source that is the issuer uses the prepared digests (together) | 1.29 | 1.25 | 1 | yes |
| Four entries per set in the cache of kinds | 1.21, in another run | 1.17 | 1 | yes |
| Reusing the encoded order, no steps at the destination, fewer struct copies (together; `decode-twice.patch`) | 1.17, in another run | 1.19, 1.16 | 2 | in part |
| Settlement plans in the parallel stage | 1.16 | 1.11 | 1 | yes |
| Prefetching the memory of appends | 1.090 | 1.065 | 6 | yes |
| Ledger sets without a loop over bytes | 1.12 | 1.08 | 1 | yes |
| The event copies the record's encoding | 1.065 | 1.053 | 6 | yes |
| `label.Set` as a struct | 1.058 | 1.026 | 6 | no: it breaks programs that index the public type |
| Profile-guided optimization | 1.058 | 1.024 | 6 | no: it gave nothing [on whole networks](speed.md) |
| Inline hashing of 36- and 40-byte keys | 1.065 | 1.095 | 6 | no |
| Prefetching the second bucket only after an overflow | 1.07 | 1.08 | 2 | no |
| Fewer calls per table operation, and 24 inputs per prefetch (together; one core) | 1.067 | 1.057 | 4 | no |
| A load limit of 50% for small indexes (one core; `sparse-index.patch`) | 1.057 | 1.037 | 4 | no: its memory was not measured at full size |

### Wrong guesses

- **The fast path's gain is in decoding, so a few reused encodings recover it.** The gain was spread over a dozen items of about 0.1 µs.
- **The fast path was worth 14%**, as first measured. At 4 ledgers the general handlers took 30% longer. A part of that was an accident: two of
  the benchmark's three kinds had the same index in the direct-mapped cache of kinds, so decoding allocated.

## Does a run get slower after 30 s?

Runs at 100,000/s built a backlog after about 25 s, and orders expire after 30 s. We ran the benchmark once for 42 s of ledger time, with 40
ledgers, 3 million receipts, that rate and that lifetime. Execution took 10.2 to 12.4 µs per transfer in the first 10 s, 11.7 to 13.1 µs until
30 s, and 10.5 to 13.9 µs afterwards. The busiest ledger's slowest block of each 2 s took 17 to 28 ms, and 41 ms when pruning began. So the
ledger has no cliff, but it has two slopes:

- Decisions grow one replica of all ledgers by 22 MB/s for the first 30 s, or by 0.66 GB, which each later snapshot includes.
- Pruning then adds about 6% to execution. Its due times are whole seconds, so all ledgers prune at the same time.

## What is left

Table operations and their prefetching are about half of the serial stage. Fewer writes would need a new version of the execution rules.
[Parallel execution](parallel-execution.md) gains too little for its CPU time.
`label.Set` later became a struct after all; see [ledger-work.md](ledger-work.md).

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

`go test ./internal/ledger -run '^$' -bench Transfer`, summed over source, destination and issuer: 1,092 logged bytes, 9 index keys and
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

## What is left

No function dominates. On the busiest ledger, table operations and their prefetching are about half of the serial stage. The
next gain would need fewer messages per transfer, and each of the five carries a fact that its receiver cannot get elsewhere.

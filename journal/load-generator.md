# The load generator

## Problem

The generator shares the machine with 160 replicas, so its CPU and memory count against the targets. It must sign each
transfer, know the exact state of 20 million receipts, and not hide queueing.

## Decisions

- **64 pointer-free bytes per receipt**, in pages. Owners and kinds are indexes, and the visited ledgers are folded into
  64 bits, so the label check is exact only up to 64 ledgers. The history checker is exact for all.
- **Routes are drawn as pairs.** Drawing a Zipf source and then a different Zipf destination makes the busiest ledger a
  net exporter, and its hot receipts run out. Redrawing both makes flows symmetric, but flattens the distribution a little.
- **Schedule lag includes the wait for the receipt's previous operation.** Latency excludes it, so otherwise a backlog
  on hot receipts would appear in no figure. A consequence: a small trace cannot sustain a high rate. With 200,000
  receipts at 6,000/s and p99 near 600 ms, a 6 s trace took 7.3 to 8.2 s.

## Cost

The first version and the SDK together took 4.75 s of CPU for 50,674 transfers on 8 ledgers (94 µs each; a loaded 8-core
machine). Signing was the largest single item, at 15 µs.

| Change | Measurement |
|---|---|
| Sign a worker's batch in one call, across IFMA lanes | 8 ledgers, 36,000 scheduled transfers, three alternating runs. Signing: 0.44, 0.43, 0.41 s before; 0.25, 0.19, 0.18 s after. Whole process: 2.47, 2.44, 2.41 s before; 2.01, 1.85, 1.81 s after. |
| Advise huge pages for the Go heap, which gets none under the kernel's `madvise` setting | 4 ledgers, 80,000 transfers, three alternating runs on a noisy machine. Whole process: 3.63, 4.88, 3.82 s before; 3.36, 2.91, 3.56 s after. |
| Keep the SDK's trackers in pages by tag, with the next timeout in the slot. At 69,000/s on 32 cores, cache misses in the timeout scan were 8.2% of the process. | 4 ledgers, 70,000 transfers, three alternating runs. The scan: 0.07, 0.09, 0.10 s before; 0.01, 0.04, 0.01 s after. The change in the whole process was within the noise. |
| Derive a transfer's expected state directly, and pass results by value | Not measured alone. |
| Wake one worker per 64 tasks, not one per task; a sorted slice instead of a heap | Not measured alone. Batch signing needs it. |
| One task per 1,000 set-up issues; four windows of the final read in flight | Not measured alone. |
| Per-receipt ownership of records, and a sharded dependency table | Not measured alone; see below. |

## A wrong guess

To speed up the set-up, the model's mutex was taken once per operation instead of once per call. A profile at 30,000/s on
32 cores then showed that the two functions now inside the lock cost 7.3 s in a 23 s run, mostly cache misses. That would have
limited the generator to under 100,000/s. The dependency order already gives each task exclusive use of its records, so
the lock now covers only the lookup.

## Reuse, and no locks on the model

The profile was flat: maps, locks and fresh allocations, each a cache miss. Now only the goroutine that reads the trace looks numbers up, a
record holds the ID of its last task, and tasks and requests are reused. That needed an SDK that keeps no reference to a request.

CPU of the timed part for 48,000 scheduled transfers on 2 ledgers, three alternating runs on a busy 8-core machine:

| Version | CPU, s |
|---|---|
| Before | 2.39; 2.52; 2.93 |
| [SDK with fewer cache misses](sdk.md#cache-misses), alone | 1.94; 2.35; 2.33 |
| Plus the generator's changes | 1.92; 1.95; 1.71 |
| Plus retry budget, linger and reused send queues | 1.55; 1.91; 2.06 |
| Plus prefetch instructions for tasks and calls; not kept | 1.76; 2.04; 2.13 |

On 32 cores with 40 ledgers, one profile each: 44 µs per transfer before, at 75,000/s, and 31.5 µs with the first two changes and the retry
budget, at 80,000/s with a backlog. Signing is 4 µs of that. The goroutine that reads the trace takes 2.1 µs per line, which allows about
470,000 lines/s.

## Other workloads

`scripts/generate_mixed_trace.py` produced baskets, merges and splits of up to 16, mostly reads, 200-hop receipts and bursts. On 6 ledgers
each ran with no failed operation and the script's digest. Two changes came from such traces:

- A read of a consumed or redeemed receipt was rejected. It now checks the tombstone.
- A set-up that lists each receipt's hops together had few receipts in flight, because the window counted lines. A line that continues a
  chain now weighs a sixteenth. For 1,000 receipts of 100 hops the set-up took 87 s before and 33 s after, one run each on an overloaded machine.

Not done: a smaller record for receipts that never move. It would save under 1 GiB of a run's 29 GiB.

## The tail after an overload

After 60 s at 500,000/s offered on a cluster, the last 30 s saved only 60,000/s, at latencies of 45 s. We suspected the shed queue or the SDK's window. The reports of the six generators show another cause:
five ended after 75 to 86 s, and the sixth after 114. In the tail its machine was full, with 5.8 cores busy and 1.3 lost to the host. Its reads were late because it had stopped reading its trace at the limit of unfinished operations.
A generator of 8 cores needs about 5.5 for 80,000/s, so 500,000/s needs eight or more.

That generator also got less than its share during the load, down to 11,000/s beside the others' 50,000, while it had idle cores. **We did not find out why.** In the limiter's model, three clients with a backlog shared one ledger within 16%,
even if one had 200 ms more latency. An additive term in the window narrowed that a little and raised p99 from 1.45 s to 1.5 or 1.57, so it was not kept.

The schedule lag is a separate effect. The fastest generator's reached 35 s while no transfer took 6 s, because the sales of a hot receipt run one after another.

# Parallel execution of a block

## Problem

At 4 ledgers, five times CometBFT's rate is about 300,000 transfers/s, and Tessera reached 98,000/s. We suspected the busiest ledger's
one execution thread.

`go test ./internal/ledger -run '^$' -bench Workload -ledgers 4`, with 1 million receipts on a shared 8-core machine, gave the second
release 9.7 µs of execution per transfer, of which 3.7 µs on ledger 0. Execution alone thus limits the rate to 270,000/s, and takes 36%
of that thread at 98,000/s. The run's profile, summed over the four ledgers and rounded:

| Role | µs per transfer |
|---|---|
| Source: export | 1.8 |
| Source: settle | 0.7 |
| Destination: settle | 2.1 |
| Destination: confirm | 0.65 |
| Issuer | 0.8 |
| Prefetching | 1.5 |
| Pruning of decisions | 0.6 |
| Merges, splits and baskets | 1.1 |

## Options

Replay must reproduce certified headers. So events, each channel's messages and the write digest keep one order, and each table's
writes keep theirs, which determines its snapshot.

- **The registry on its own thread** (not built). The issuer's steps are under a tenth of the time above, without their prefetching. An issuer
  that is the source or destination also uses its registry within that step.
- **Shards by receipt ID** (not built). Decisions and open exports are keyed by order, the registry by digest, and a merge spans shards.
  Separate tables per shard would change the snapshots.
- **Optimistic execution** (built, in `experiments/parallel-execution`). It finds the independence of both options at run time, and keeps
  the handlers and the results. A round of 2,048 inputs has three phases:
  1. Workers execute their share against the state before the round, and record each step's reads, writes and other effects.
  2. One thread accepts the steps in order. It executes a step again if an earlier step wrote a key that it read.
  3. Workers apply the writes, each table on one thread.

With 3 threads, the prototype passes the ledger's scripts, its random schedules and the tests that pin the first release's results.

## Measurements

`BenchmarkThreadCounts` runs all variants in one process, in turn after each round of blocks. Figures are µs per transfer on ledger 0
of 4, with 1 million receipts; each cell has three runs. The critical path is the CPU time of the serial thread plus that of each phase's
slowest worker. It assumes idle cores and free wake-ups. The machine was overloaded (load 9 to 267 on 8 cores), which the wall time shows.

| Threads | Serial thread | Critical path | All threads' CPU | Wall time |
|---|---|---|---|---|
| Serial execution | 4.18, 4.10, 3.57 | 4.18, 4.10, 3.57 | 4.18, 4.10, 3.57 | 4.37, 4.34, 3.96 |
| 2 | 1.91, 1.92, 1.53 | 5.00, 5.08, 4.13 | 7.41, 7.54, 6.14 | 6.62, 6.30, 6.70 |
| 4 | 1.85, 1.81, 1.55 | 3.70, 3.71, 3.05 | 7.74, 7.84, 6.28 | 5.70, 5.29, 6.55 |
| 8 | 1.85, 1.86, 1.57 | 3.11, 3.15, 2.61 | 7.94, 8.13, 6.53 | 5.73, 5.19, 6.65 |

One earlier run at load 5 had wall times of 4.13, 5.47, 4.37 and 4.04 µs. Of all steps, 9.6% executed twice. In the serial part of a round,
accepting steps took 40% of the time, executing steps again 23% and checking reads 21%.

## Decision

Not kept; [partitions](partitions.md) were, later. Eight threads shorten the critical path by 23 to 27% and nearly double the CPU time. At 300,000/s, 32 cores allow 107 µs per
transfer for everything. Serial execution on four replicas already takes 39 µs of those, and this design would take about twice as much.
It could help only where a replica has many idle cores of its own.

## Wrong guesses

- **Four threads give 1.8 times the speed for 1.3 times the CPU.** They gave 1.1 to 1.2 times for 1.8 to 1.9 times. A step takes only
  about 2 µs, and each written key is now looked up in three phases, mostly on different cores.
- **Execution is what limits four ledgers.** It is about a third of the busiest thread's time. Even execution at no cost would raise the rate
  by at most 1.6 times.

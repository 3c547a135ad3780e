# Two checks of each signature instead of four

## Problem

The goal was to halve the fixed costs of [250 µs per transfer](block-cost.md#profile) at the peak, and to reach 300,000/s with the busiest ledgers on
their own machines. **Both were missed.** Signature time fell by about 30% at the peak and 45% at 70,000/s.

The earlier profiles were taken with IFMA. Without it, signatures are the largest item: 120 to 130 of about 610 µs at the peak. An owner's
signature was checked 3.25 times at the source and 4 times at the issuer, and each delivery 3.25 times. One honest check is enough, so with one liar
the minimum is two.

## Options

| Design | Checks at the source; issuer | Result |
|---|---|---|
| Each follower checks two thirds | 3; 4 | Saves a thirtieth of the owners' checks. Not built. |
| The issuer's replicas each skip a quarter, and execute again after a mismatch | 3.25; 3 | With one replica down, an invalid signature causes a view change. Not built. |
| The leader puts its verdicts in the block | 3; 3 | Needs new rules, and the leader decodes all messages before it can propose. Not built. |
| **Partial prepares** | 2; 2 | Chosen. [consensus.md](../docs/consensus.md#partial-checks) has the rules. |

A partial lock changes no header, certificate or evidence, and all three signatures of a logged delivery still get an honest check. It needs no
rules version: it can form only if all four replicas know the message. With `b3ceb6e` as the leader of one ledger, a follower of a second and all of a third,
8,000 transfers had no failure. The mixed ledgers made no partial lock, and the upgraded one made 149 in 179 blocks.

The key selects a signature's part, and the sender a delivery's. A follower thus builds and caches tables for a third of the keys.

The price is the wait for the slowest follower, and four checks instead of 3.25 in a block without a partial lock. We removed the old rule of
skipping a quarter, so that there is one mechanism. A ledger whose replicas are at distant sites will mostly pay that price; this was not measured.

## Measurements

32 cores without IFMA, 40 ledgers, 3 million receipts, 15 s per rate, unprivileged, alternating `2bbb9f7` and `34238a9`. The figures are µs per transfer, from
`perf record -a -g`. The first of three pairs did not finish, because 18 cores were stolen. One old run's profile at 70,000/s is left out, because the script recorded
it at the wrong time. The same script lost most latencies, and the totals are sums of rows.

| Rate | Version | Owner signatures | Delivery signatures | Total |
|---|---|---|---|---|
| 30,000/s | Before | 73, 81 | 41, 44 | 604, 613 |
| | After | 53, 50 | 31, 31 | 562, 607 (with steal) |
| 70,000/s | Before | 74 | 14 | 379, 359 |
| | After | 39, 36 | 12, 11 | 344, 416 (with steal) |

The gain at the peak is less than the count predicts, because batches are a third as large. Each has its own inversion and fills fewer vector lanes.

A second series ran later code, with compaction, on the other 32-core machine with `GODEBUG=cpu.avx512f=off`: 30,000/s, 1 million receipts, 12 s. It compares
with every replica checking everything. About 95% of the sampled blocks had a partial lock.

| Checks | µs | p50, ms | p99, ms | Blocks per second and ledger |
|---|---|---|---|---|
| Four | 771, 789 | 170, 176 | 463, 369 | 15, 14 |
| Two | 774, 746 | 145, 145 | 266, 463 | 17, 18 |

That machine was short of CPU time, so the pacer spent the saving on more blocks. The wait for the third follower does not show in the latency.

## The busiest ledger

Four ledgers on 32 cores with IFMA at 70,000/s, one run of 11 s each. The first ledger then has about the load that 125,000/s gives it among 40.
The figures are ms per second between the steps of its leader's round.

| Design | Build and send | Check | Wait for the lock | Execute and sync | Wait for votes | Commit | Between blocks |
|---|---|---|---|---|---|---|---|
| Execute during the sync (kept) | 36 | 100 | 112 | 355 | 59 | 61 | 271 |
| Execute during the check | 36 | 415, with execution | 180 | 86, the sync alone | 22 | 66 | 190 |

We had assumed that followers start to execute only after the leader. They do not: all four start at the lock. The leader waits while the block
travels and followers decode it, and then for the second fastest execution. Executing earlier lost, because the sync then overlaps nothing and the lock waits for the
slowest of three executions. The patch is in `experiments/partial-checks`.

A round takes 72% of the time at this load, so the limit is near 170,000/s on 40 ledgers, as before. Execution alone would take 85% at 300,000/s.
That rate therefore needs two blocks in progress, with every other step off the executing thread. This was not built.

## What did not help

- **Larger tables.** We doubled those of busy keys and tripled the base point's, for 15% fewer multiplications. With AVX2 and a flushed L2 cache, a replica's signature took
  7.9 and 8.7 µs against 7.9 and 8.6. Four times larger tables for rare keys made owners' signatures slower: 10.4 and 11.8 µs against 9.7 and 10.9.
- **A batch equation with one term per key** must decode and multiply each R. We counted about 450 multiplications against today's 526, and did not build it.
- **Huge pages for the program's code.** The kernel already maps 28 of its 35 MiB that way. Two simultaneous networks used 1.02 and 1.03 cores.
- **Raw system calls for the log** would leave the runtime's monitor thread asleep, which takes 15 to 25 µs. A replica on one thread could then not report a stuck disk
  on `/ready`, so this was not built.
- **One round when all four answer** needs a new kind of certificate, because a liar could otherwise make one from three of those votes. `b3ceb6e` could not verify it.

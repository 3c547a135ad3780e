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

## The leader checks the least

At 300,000 transfers/s without IFMA, [the busiest leader's machine was full](cluster-rate.md#after-the-work-on-cost). In 8 s it verified each of about 1.06 million signatures once, in 9.9 of its 41 core-seconds.
Half were those of requests, at their admission. The other half were in messages from other ledgers, which it checks as the issuer. Its followers had 1.3 cores more to spare.

We first took a follower's counter of votes with a partial lock for the leader's, and concluded that partial checks had collapsed. A follower that is behind commits without a vote, so its counter is lower.
**The leader had a partial lock for 89 to 100% of its blocks in each period of 40 s**, and for 70% in the profiled 8 s. There each follower spent 5.2 to 6.2 core-seconds on signatures, instead of 3.1.
So a signature was normally checked twice, which is the minimum, but the work was badly divided, and most so when a follower was slow.

The table has the share of signatures that each replica checks, as requests; messages.

| | Leader before | Leader now | Follower before | Follower now |
|---|---|---|---|---|
| With a partial lock | 1; 1 | 1; 0 | 1/3; 1/3 | 1/3; 2/3 |
| Without one | 1; 1 | 1; 0 | 1; 1 | 2/3; 1 |

- **Two followers check each message's signatures.** A partial lock has all three followers, so one honest check remains.
- **Without a partial lock, the leader votes last.** Its certificate needs two followers' votes anyway, and one of those is honest. If they are for its result, its assumption was right.
- **An ordinary prepare omits a third of the requests.** Each follower omits another third, so any quorum has two checks of each.

Three rules had let load end the partial checks, and were changed:

- The timeout ran while the block waited for the execute stage, when an earlier lock gains nothing.
- Failures were counted as the distance from the last partial lock's height, so a full window counted as failures.
- After four failures, followers sent no partial prepare until the next 16th height. For a large block they now always send one first.

The random schedules had a liar that equivocated but checked its parts honestly. It now skips its checks, and the schedules then fail if only one follower checks a message.

### A slow follower set the rate

At 500,000/s offered on a cluster with IFMA, the host took 1.1 to 1.7 cores from one follower of the busiest ledger. Its execute stage was then about 93% busy, and the others' mostly 65 to 75%. Nearly every block had a partial lock.
That follower accepted each proposal only when its window had room, and was late by less than the 130 ms that the others waited for a block of 3 MB. **Our suspension of the timeout had made that wait longer.**

We then let a follower that has executed a block, and has idle CPU time, wait only 4 ms and a sixth of the block interval. **That was wrong too.** In the next cluster run, which also had a wider window, followers timed out on
a third to nine tenths of the blocks, although most got a partial lock. We attribute that to locks that were queued behind proposals on the leader's link. The followers' check stages were about 60% busy instead of 45%.

Such a follower now pings the leader after that short time, and stops waiting only if the reply precedes the lock. The reply has the same queue as the lock, so only a late follower ends the wait. The long timeout remains as a bound.

One more run on those machines had the ping, together with a further change to the window. One follower lost 0.8 to 2 cores for most of it, and was left behind instead of setting the rate. The ledger committed
71,000 to 112,000 requests/s in periods of 4 s. Followers timed out on up to four tenths of the blocks. **The ping's own gain was not isolated.** Without partial locks, the other followers' check stages were 75 to 84% busy,
so that stage is near its limit at this rate too.

### Measurements

32 cores without IFMA, 2 ledgers, 600,000 receipts, 9 s per row. `c2ea3af0` alternated three times with itself plus these changes and the [floating-point limbs](signatures.md#floating-point-limbs-without-ifma).
Both builds were patched to treat the machine as dedicated, and each replica of the busier ledger had 4 cores of its own. The cores in use are over 5 s, and the followers' are their mean.

| Case | Version | Leader's cores | Followers' cores | All CPU time per transfer, µs | p99, ms |
|---|---|---|---|---|---|
| 40,000/s | Before | 1.01; 0.99; 0.91 | 0.80; 0.74; 0.69 | 222; 190; 193 | 324; 219; 221 |
| | After | 0.75; 0.86; 0.85 | 0.70; 0.77; 0.78 | 184; 188; 193 | 225; 207; 215 |
| 40,000/s, one follower paused | Before | 1.03; 1.03; 0.95 | 0.94; 0.99; 0.95 | 193; 195; 190 | 248; 270; 233 |
| | After | 0.91; 0.88; 0.98 | 0.92; 0.87; 0.92 | 171; 180; 190 | 258; 254; 250 |
| 52,000/s, one follower on 2 cores | Before | 1.25; 1.27; 1.29 | 0.97; 0.98; 1.02 | 192; 193; 197 | 270; 270; 266 |
| | After | 1.08; 1.11; 1.16 | 0.94; 1.00; 1.01 | 178; 192; 191 | 221; 274; 240 |

The leader's median fell by 12 to 14%, and the followers' changed by -3 to +4%. The total differs by about its spread. **The last case was meant to saturate the slow follower and did not,** so it does not test the shorter wait, which had no ping yet.
The changes to consensus were not timed separately. The profile predicts 11% at the leader for them, and 2% for the limbs.

### Not built

| Design | Estimated gain, of the leader's 41 core-seconds | Why not |
|---|---|---|
| No check at admission; two followers check each request | 3.7, for 1.2 at each follower | One invalid signature would cost a view change. To prevent that, execution must drop such a request, replay must verify requests, and the pool must keep a forged copy from displacing the real one. |
| Followers relay thirds of each proposal | 2.5, nearly all in the cluster's tunnel, for 0.8 at each follower | One slow follower would delay every block. |
| A certificate's other signers send the deliveries | 0.9 | A lying signer could delay each of them until its retransmission. |

The rest of intake and output is flat in that profile: decoding of messages 1.7, socket writes with TLS 1.1, checks of deliveries 0.9, decoding of requests 0.5, and 0.1 to 0.2 each for gRPC, the pool and the watches.

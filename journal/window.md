# A window of blocks

## Problem

With one block in progress, a ledger's period was the sum of transfer, check, two round trips, execution and sync. On a cluster the busiest ledger made 8 full blocks a second,
and the network stopped at 107,000 transfers/s. With replicas 40 ms apart it made 10 blocks a second. [The stages](replica-stages.md) could overlap only the work of one block.

The rules are in [consensus](../docs/consensus.md#window). `experiments/window-model` had checked their safety before the code existed, but not their liveness.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Invalid signatures under partial checks | Only a block's own partial lock vouches for it. Otherwise a follower checks the rest, and executes again if needed. | A list of invalid signatures in the block. It changes the payload's format, and saves a second execution only under attack. |
| Locks behind large proposals | At most two blocks [without a lock or other acknowledgement](#a-full-ledger), and one block while those may take over 250 ms | A second connection. A certificate would overtake its block and cause fetches, and pings rely on the order of frames. Votes travel the other way, and never wait behind a proposal. |
| Depth | The leader proposes while at most one block is unexecuted, or [two with short executions](#a-full-ledger). | Filling all eight heights. That moves the queue from the pool into blocks, which a view change must send again. |
| A new view's chain | The leader sends the ancestors, and nothing new until the first commit. | Followers fetch what they lack. That saves bytes, and needs a second meaning of a fetch response. |
| Reports of a lower height than the follower's | The leader collects new reports and repeats its proposal. | Accepting them. A report forgotten in a recovery could then justify a chain across the nonce's barrier. |
| Votes for a child before its parent's certificate | Allowed, so a lost certificate is made again. | Waiting for the parent's synced certificate. That costs a round trip and a sync per block. Only barriers wait. |
| Catch-up | Large certified blocks use the same stages. | The old path on the event loop, which only small blocks keep. |

## What went wrong

- **A certificate without its parent's halts the ledger.** The first random schedules found it. With one block in progress, a certificate at h+1 proved that two honest replicas had synced that of h.
  Now a power loss or a liar can leave only h+1's, and all replicas waited to fetch h's. A replica that has the blocks now takes part in a view change.
- **A snapshot could be durable before the commits below it.** After a power loss of all four, each started from the snapshot, and the archive had a gap for good. One seed in 3,000 found it. The snapshot now syncs the log.
- **A replica that had never joined** refused to while a certificate was lost, in two of those seeds.
- **The first limit on unlocked blocks used only the last lock's delay.** After small blocks, the leader sent two of 2 MB into a link of 2.5 MB/s, and the view timed out. The delay is now scaled by size.
- A lock above an installed snapshot was dropped at first, which forgets votes. A restart limit of eight heights also made each recovered replica time out, although its nonce makes the limit unnecessary.
- An independent check then found three more that the seeds had missed: a rebuild from an abandoned lock, a mark that a later commit hid, and a key change above an uncommitted parent.

## Gain

One host with 8 cores for all processes, under other load. The standard trace had every receipt on ledger 0, whose replicas ran without `shared_machine`. Both variants have stages and blocks of up to 8,192 requests,
and differ only in `WindowBlocks`. They alternated, three runs each. A fault lasted for the last 8 of 12 s. No operation failed.

| Case | Offered | Window of 1: transfers/s | Window of 8 | Window of 1: p99, ms | Window of 8 |
|---|---|---|---|---|---|
| Loopback | 70,000 | 55,054; 48,072; 58,269 | 57,240; 66,960; 63,170 | 1,737; 2,851; 1,933 | 1,835; 557; 1,278 |
| Round trip 20 ms | 50,000 | 47,656; 40,953; 48,587 | 44,069; 47,726; 48,814 | 631; 2,458; 401 | 1,638; 852; 344 |
| Round trip 30 ms | 40,000 | 38,494; 39,170; 39,124 | 39,812; 39,459; 39,260 | 721; 311; 279 | 332; 356; 365 |
| Round trip 80 ms | 50,000 | 38,995; 35,793; 39,998 | 46,683; 47,122; 47,712 | 3,047; 4,194; 3,408 | 516; 463; 479 |
| 40 ms per sync | 50,000 | 49,673; 37,224; 46,633 | 47,166; 46,931; 48,170 | 504; 2,294; 934 | 557; 512; 324 |

The host's CPU is the limit in most of these, so **only the 80 ms row shows a gain beyond the drift**. Much of the gain over the earlier code comes from the larger blocks: 8,192 requests per round suffice for 50,000/s up to 160 ms.
The first run at 20 ms with the window changed its view once, for a reason that was not recorded. The window was not measured by itself on a cluster.

**Quiet ledgers.** Four ledgers at 100/s, before and after the window, without `shared_machine`. They made the same blocks and frames within 2%, and never two at once.
CPU time rose by 13, 9 and 8% in three pairs with the old binary first, and by 6, 0 and 1% with the new one first. p50 was 37, 31 and 12 ms before, and 27, 21 and 13 after.

**Leaders under load**, one run each, two ledgers at 12,000/s: the worst second's p99 was 0.3 s after a kill, 0.6 s after a cut-off and 1.1 s with syncs of 400 ms, with one view change each.
At 40,000/s on one ledger, a leader that ran 30% of the time was replaced, with a p99 of 1.6 s over the run. **One that ran 50% of the time was kept**, and sustained the rate at a p99 of 0.66 s.

**A leader on a slower machine.** On a cluster, the busiest leader used 4.8 cores with its execute stage 90% busy, while its followers used 1.4 to 2.2. Nobody suspected it, because a round may take twice a follower's own time.
Followers now also compare the wait for a certificate with their own execution. With a sleep of 110 ns per payload byte in the leader's execution, at 45,000/s, p99 was 1.0 s in two runs with that rule, and 1.2 and 4.6 s without it.
All four changed the view once. Five overloaded runs without a fault changed none; three of them had an earlier threshold of 1.5 executions. The rule does not see a leader whose admission is the limit:
one that ran 45% of the time was replaced in only two of six runs. It was not measured on a cluster.

## A full ledger

At 500,000/s offered on a cluster, the busiest ledger made 18 blocks of 3 MB a second, and its execute stage was 74 to 80% busy. It made 16 while one follower lost 1.5 cores to its host.
The leader sent 210 MB/s over a link of 530, so we did not build compression or a relay. Only 13% of its locks covered three blocks, so commits were not late either.
The limit was that of two blocks without a lock: a partial lock waits for the slowest follower, and the other three replicas had nothing to execute meanwhile.

`throughput_test.go` runs four real Cores in virtual time with the cluster's costs per block, each ±40%: 10 ms to decode, 15 to check, 10 to sync and 42 to execute.
The table has the committed blocks as a fraction of what one execute stage can do, from one seed and 6 s. A slow follower has all its costs multiplied.

| Transfer of a proposal | Slowest follower | Two blocks without a lock | With the shorter partial timeout | **Two blocks without two prepares** | **Both** | Both, and three unexecuted blocks |
|---|---|---|---|---|---|---|
| 20 ms | 1 | 0.94 | 0.95 | 0.97 | 0.97 | 0.97 |
| 20 ms | 1.3 | 0.80 | 0.81 | 0.95, with suspicions | 0.96 | 0.94 |
| 20 ms | 1.6 | 0.63 | 0.93 | 0.94 | 0.97 | 0.96 |
| 36 ms | 1.3 | 0.77 | 0.78 | 0.94 | 0.94 | 0.96 |
| 60 ms, which allows 0.70 | 1 | 0.68 | 0.68 | 0.67 | 0.68 | 0.68 |

Prepares of either kind from two followers show that a block has left the links, which is all that the limit has to know. The cost is that the slow follower falls behind, and the others then check more.

**Four blocks without a lock, after a full block, failed.** That gave 0.92 to 0.96 with a slow follower. With a full link, locks queued behind the proposals, the view changed three times in 8 s, and 0.69 fell to 0.55.

On the cluster, counting prepares raised that ledger from 57,000-86,000 requests/s to 79,000-91,000 in one pair of runs, under the same leader. Its host took 0.5 to 1.2 cores in the first and 0.5 to 0.8 in the second, so a part of that is drift.
Temporary counters then showed that a lock took 120 ms, and not the model's 60. The limit of two still closed the window for 50 to 67% of the time, and the leader's execute stage waited 9 to 14% of it for the decoding of its own block.
So the leader may have three unexecuted blocks, and a ping behind each full proposal acknowledges it before its check. With 22 ms to check, 36 to execute and 8 for each message, the model gave:

| Acknowledgement | Transfer of 25 ms | 38 ms | 50 ms | 70 ms, which allows 0.51 |
|---|---|---|---|---|
| A prepare, with two unexecuted blocks | 0.74 | not run | not run | 0.48 |
| Or any reply to the ping | 0.94 | not run | not run | 0.39, with two view changes |
| Or a further block only while the links are empty | 0.80 | 0.67 | 0.58 | 0.48 |
| **Or a reply within 80 ms** | 0.94 | 0.76 | 0.60 | 0.48 |

With these rules for all blocks, a small order behind baskets took 1.2 s in the simulator instead of 0.8, because more baskets entered a slow channel before a commit showed it to be full.
So they apply only from 1 MiB on. The third unexecuted block also needs a last execution of under 100 ms, since a new order waits for it.

On the same cluster, at 400,000 to 500,000/s offered, one run each. The last also has the followers' ping before a partial timeout, and applied the rules to blocks of all sizes. Its generators started 13 to 17 s late, within 4 s of each other.

| Window | Cores that the leader lost | Busiest ledger's requests/s | Saved/s at 450,000 and more offered |
|---|---|---|---|
| Two blocks without a lock | 0.5 to 1.2, until it was replaced | 57,000 to 79,000, and up to 104,000 under its successor | 303,000 to 411,000 |
| Two without two prepares | 0.5 to 0.8 | 79,000 to 91,000 | 367,000 to 397,000 |
| With the ping and a third unexecuted block | 0 to 0.3, and a follower lost up to 1.3 | 87,000 to 104,000 | 447,000 to 453,000 |

**The leader's host was quieter in the last run, so the gain is overstated.** The counters are better evidence: the limit of two closed the window for 2 to 10% of the time instead of 50 to 54%.
The leader now waits for its own execution, or for the commits of followers whose execute stages are 79 to 93% busy. So 500,000/s needs faster execution, and the followers' check stages, at 75%, would be next.

## Distance

In four sites with round trips of 10 to 30 ms, a block took 63 ms, of which 40 are the quorum's round trips. Followers timed out of partial checks 1,200 times a second. A simulated ledger in such sites gave:

| Followers | Worst latency of a transfer | Partial locks |
|---|---|---|
| Wait as before | 360 ms | 0 of 111 blocks |
| Also wait for the farthest one (`experiments/partial-checks/wait_for_distant_follower.patch`) | 440 ms | 98 of 98 |
| **Check everything at once if a peer is over 12 ms away and CPU time is not short**, with the shorter interval below | 320 ms | none |

The simulator samples these latencies in steps of 40 ms.

**Interval.** With a window, the wait for the next block is the other large part. On a dedicated or idle machine it now starts at 20 ms. Four such ledgers at 2,000/s, three pairs: p50 fell from 114, 109 and 93 ms to 71, 49 and 45,
and p99 from 215, 217 and 154 ms to 348, 90 and 87. **The replicas' CPU time rose by half**, from 1.3 to 2.1 cores. At 100/s it rose by 8, 7 and 1%. Blocks of 1 MiB keep 50 ms, so the busiest ledgers pay nothing.

## Catch-up

At 220,000/s on a cluster, a replica that had been cut off fetched about 60 MB/s while the ledger committed 40. It made one request of 4 MiB at a time, so the peer's read, the transfer and the hashing took turns.
It now asks both followers for consecutive ranges. On simulated links of 50 MB/s, it fetched about 80 MB/s instead of 45. Execution is probably the next limit, and the change was not measured on a cluster.

## Checks

The model's four defects, and each other rule of the window, are planted bugs that a script of `internal/replica/consensus` catches. Random seeds of the simulator also catch three: locks that rank by view alone, a key change
that is no barrier, and the wait for a lost certificate. **2,000 seeds did not catch a restart limit of one block**, even with a monitor for it, because the other replicas lock the block first.

After the fixes, 4,000 honest and 2,000 dishonest new seeds with deep windows passed. So did 1,850 with damaged or old disks, snapshots, compaction, policy changes or slow links under the same timing.

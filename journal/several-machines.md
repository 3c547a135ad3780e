# Runs across machines

## Questions

The 32-core runs hold Tevora's peak at full size. Three questions remain that one machine cannot answer:

1. Does p99 stay below 1 s at 30,000/s when ledgers and clients are in three sites with round trips of 80, 170 and 230 ms?
2. Does every saved order survive a power loss of all four replicas of a ledger at the peak?
3. Does throughput grow when machines are added?

The smallest cluster for the first is 12 replica machines, because a ledger's replicas must be on four machines of one site,
plus one client machine per site. The same cluster answers the other two, with 4 and with 12 replica machines.

All machines were 4-core virtual machines with IFMA on shared hosts. Their traffic ran through tunnels that use the same cores,
and steal time reached 16%. Each result below is one run, at commit `24d7a7d`, whose block interval was shorter than today's.

## The first run collapsed

Issuing 3 million receipts takes 6 s on one machine. Here it had not finished after 90 s, and the busiest ledger had changed
its view eight times. Overloaded clients had sent their requests to all four replicas. Each follower then forwarded its whole
pool, up to 32 MiB, after every view change, and its oldest 256 requests four times a second. Those frames went ahead of its
votes on one connection, so blocks timed out, which caused the next view change. Loopback is fast enough to hide this, and the
simulator has no bandwidth limit.

A follower now has at most 512 KiB forwarded and uncommitted. With that change alone, the same set-up took 11 s.

## Power loss

With 3 million receipts at 30,000/s, all 12 replica machines lost power at second 12 and were restarted at once. All 1,217,550
transfers were saved once, no operation failed, and `tessera check` found no violation in the three histories.

This is weaker than it looks. The platform keeps `O_DIRECT` writes through a power loss, and the log uses them, so the run could
not have exposed a missing sync. Only the simulator and the storage tests check that.

Recovery was slow. Replicas were ready after 6 to 27 s, and the backlog was gone 58 s after the cut. Twelve orders were refused
as disputed and succeeded on a retry; we did not establish whether the source or the issuer was the one behind. The busiest
ledger changed its view eight times while it committed full blocks, partly on censorship timeouts. Large blocks now postpone
that timer. The run was not repeated with that change.

## Three sites

With 20 million receipts, 30,000/s for 10 minutes saved 18,269,547 transfers without a failure or a retry, and no backlog
remained. **The target was missed:** p50 was 348, 381 and 426 ms at the three sites, and p99 1,917, 1,982 and 2,081 ms. The p99
of a single second exceeded 1 s in 113 to 138 of the 600 seconds. The spikes came at the same times at all sites and reads were
unaffected (p99 315 to 479 ms), which points to a backlog at a busy ledger and not to distance. We took no profile.

## Adding machines

Unanswered. With 45,000/s offered for 12 s, 12 machines saved 39,235/s at p99 1.8 s. The same trace on 4 machines produced no
report within its 60 s limit, and its logs were not kept.

## Second round: the same three questions

Each of the three answers above is a miss, weak or absent, and each rests on one run. Three runs of each need three copies of the
15 machines, at the same cost in machine time as one copy used three times. The busiest site's machines get 6 cores, because they
use 2.3 on average, tunnels included, and more during snapshots. The power loss uses `buffered_io`, so that it can reveal a missing sync.

### The spikes were view changes

A trial of 130 s with per-second metrics had 58 view changes in its first 68 s, nearly all on censorship timeouts, with no backlog
anywhere. Our guess of a busy ledger was wrong. A follower pooled the retry of a merge whose request was already committed, no
block ever carried it, and the follower took that for censorship. Distance made retries common.

With that fix all three questions have a positive answer; [docs/performance.md](../docs/performance.md) has the figures. The load
generators' final reads checked the power loss. No history was recorded, and their report files were not kept.

## Third round

The block interval and the snapshot schedule changed, and the last power-loss runs recorded no history. Two questions are therefore open
again: does a power loss at the peak lose nothing, by the history checker too, and does p99 still hold across three sites? One
copy of the 15 machines answers both.

Both answers are yes; [docs/performance.md](../docs/performance.md) has the figures. The three cuts caused 29,523 retried refusals, nearly
all for an unresponsive destination. The run across sites had no retry, and its worst second had p99 622 ms.

## Fourth round: one replica per machine

Two questions need machines that hold a single replica each:

1. Do the nice value, the heap ballast and pacing by `/proc/stat` help a replica that has its machine to itself?
2. How many transfers can the busiest ledger carry there, and what stops it?

The smallest cluster has four ledgers on 16 machines, and three machines for the load. The first of four ledgers has about 1.6 times
the share of the first of 40, so 190,000/s here load it like 300,000/s there. [block-cost.md](block-cost.md) has the answers.

## Fifth round: the safe default, with all history

Four questions need more than one machine:

1. Does the peak hold for an hour with all history? That is about 250 GB, and a machine has 23 GiB free. Five groups of four machines are the fewest
   that leave room for logs, checkpoints and the reserve.
2. How does the highest rate grow over three cluster sizes, with the busiest ledgers on their own machines, and what stops it?
3. Does p99 stay below 1 s across three sites, now that a transfer also waits for its issuer?
4. Does a power loss at the peak lose nothing with the new storage format, and does the network restart without an operator?

All processes ran unprivileged, on virtual machines with IFMA. Each load host generated its own trace, with its share of the receipts and the rate.
[docs/performance.md](../docs/performance.md#several-machines) has the main figures.

### One hour

The busiest ledger had four machines to itself, without `shared_machine`, and with its archive on a second volume. The run was at `c43d681`.

| Minutes | Median and worst of each second's p99, ms | Replicas' CPU, µs | Written, KB | Replicas' memory, GiB | Steal, cores |
|---|---|---|---|---|---|
| 0 to 10 | 375, 844 | 585 | 9.4 | 42.8 | 3.9 |
| 10 to 20 | 233, 705 | 624 | 9.7 | 43.4 | 4.4 |
| 20 to 30 | 236, 479 | 637 | 9.8 | 44.2 | 3.7 |
| 30 to 40 | 236, 573 | 633 | 10.0 | 44.6 | 3.0 |
| 40 to 50 | 225, 389 | 610 | 10.0 | 44.8 | 2.0 |
| 50 to 60 | 231, 541 | 620 | 9.9 | 44.9 | 1.7 |

The second row is the fairer baseline for latency. The second ledger's leader ran on a machine with much steal time, and its followers replaced it
only after 592 s. That and the killed leader were the only view changes. No auditor lagged by more than 3.9 s, or investigated a path.
An auditor's memory had not stopped growing at 5.5 GiB.

At the end the replicas held 224 GB of archive, 22 GB of index and 33 GB of snapshot files, counting the wiped replica like a peer. The fullest
disk had 9.5 GiB left, so four groups would have been enough.

Five receipts moved over three ledgers each in the first minute. Their 20 outcomes and five histories, with 10 endorsements, were identical at each
later check. These are the medians of five commands under load, in ms. We did not time a feed page.

| Minute | `history` | `order status` | `holdings` |
|---|---|---|---|
| 5 | 531 | 222 | 1,322 |
| 28 | 390 | 202 | 662 |
| 50 | 357 | 213 | 543 |
| 56 | 429 | 201 | 798 |
| 59 | 457 | 222 | 1,266 |

The killed leader needed 4.8 s to load a snapshot of 2.5 GB and replay its log, and 5.5 s more to catch up. The wiped replica installed a snapshot in 24 s.
It then copied about 50 blocks a second, only 2.5 times the rate at which they had been written, and hardly more once the load had ended.
**We did not see that copy finish;** it would have taken about 22 minutes. At that rate, a day of peak history takes ten hours without a backup.

### Three sites

| Run at `c43d681` | p50 per site, ms | p99 per site, ms | Seconds with p99 over 1 s, worst site |
|---|---|---|---|
| 1 | 336, 356, 385 | 844, 844, 672 | 4 |
| 2 | 311, 344, 381 | 541, 598, 639 | 0 |
| 3 | 324, 352, 381 | 606, 655, 705 | 0 |

No run had a retry, a view change or a challenge. In the first, the set-up overran, and the sites started up to 26 s apart, so only 94 s had the full rate.

### Power loss

Nothing was lost and no auditor challenged a ledger, but recovery is slow. The cuts came 70 s apart. The times are from a cut until p99 stayed below 1 s.

| Run | Ready after, s | Recovery, s | p99 of the run, s | Shed attempts |
|---|---|---|---|---|
| `4d54611`, 20 million receipts | 4 to 14 | 24; none; none | 45 | 16.1 million |
| The same, with the auditors stopped after each restart | 5 to 11 | 27; 61; 32 | 20 | 9.8 million |
| `b15ba93`, which paces the auditors | 5 to 22 | 33; none; none | 40 | 16.4 million |
| `4d54611`, 1 million receipts, with a history | 3 to 5 | 10 | 4.5 | 0.4 million |

The final read of the run with a history took 375 s, so we suspended our script's timeout to let it finish. We first blamed its history queries.
A profile showed that 98% of a busy replica's time went to auditors' searches, which still ran eight minutes after the cut.
[That is fixed](challenges.md#searches-after-a-power-loss): an auditor now began 0 to 23 investigations in the minute after a cut.

After the second row we took the auditors for the cause of the backlog too. The third row refutes that. There the busiest ledger made 3 blocks a
second, and its event loop was 66 to 90% busy on the slower machines, which each ran 14 replicas on 6 cores.

We also took this for a regression, because the release had recovered in 14 to 21 s. That was under `fast` and on other machines. So we ran both versions once,
with two cuts each, on one new set of machines. The release, with `require_confirmed` and 128 MiB of retention, recovered in 26 and 34 s, and `b15ba93` in
18 and 29 s. The time seems to follow the busiest ledger's spare capacity, which the first set lacked. We did not establish why later cuts take longer.

### Three cluster sizes

The sizes ran side by side at `5212619`, each time on a new network, with 2, 3 and 4 load hosts. The cells give the offered rate and the p99.

| Round | 8 machines | 16 machines | 24 machines |
|---|---|---|---|
| 1 | 65,000: 606 ms | 100,000: 7.6 s | 130,000: 37 s, and 104,000/s saved |
| 2 | 75,000: 836 ms | 80,000: a backlog of about 40 s | 90,000: 324 ms |
| 3 | 75,000: 9.8 s | 90,000: a backlog of over 20 s | 102,000: 16 s |
| 4 | 65,000: 1,343 ms | 90,000: 590 ms | 90,000: 672 ms |
| 5 | 65,000: 573 ms | 90,000: 324 ms | 90,000: 6.4 s |
| 6 | | 90,000: 688 ms | |

Our script's timeout ended the two runs without a p99 before they had read their final state. In both, the busiest leader's machine had 0.5 to 0.9 cores
of steal time. Its ledger made 5 blocks a second, and in round 2 the followers' loops were only a third busy. **They did not replace that leader.** From round 4
on, we restarted that replica before the set-up, so that the next one led.

We had expected the busiest ledger to stop near 150,000/s, from [runs over loopback](partial-checks.md#the-busiest-ledger). It stops between 90,000 and
100,000/s, while no machine of the largest cluster uses more than half of its cores. At 130,000/s offered, it made 8 blocks a second, and its leader's
event loop spent each second as follows, by a CPU profile of 15 s:

| Step | ms |
|---|---|
| Execution, of which lookups in cold files take 75 | 405 |
| Building and sending the proposal | 91 |
| Checking signatures | 62 |
| Commit | 59 |
| Everything else, with admission | 44 |
| Not on a CPU | 339 |

Syncs took 0.4 ms each, so the last row is probably the wait for followers: the leader sends each block through a tunnel three times before they can check it.
Overlapping blocks could recover at most that third, which gives about 145,000/s. Execution alone would stop at about 235,000/s, so 300,000/s also
needs parallel execution. Neither is built. With 8 machines, the four that hold 39 ledgers are the limit, at 5 to 6 of their 8 cores.

### Figures of that protocol that later runs replaced

#### Power loss

All 12 machines of that layout lost power at 30,000/s, with `buffered_io` and without the delays. Nothing was lost in twelve cuts, and the replicas were ready
3 to 22 s after their start, without an operator. One cut, with 1 million receipts, had a recorded history: `tessera check` found no violation in
1,863,500 saved orders.

At commit `b15ba93`, p99 was below 1 s again 18 and 29 s after two cuts. The release needed 26 and 34 s on the same machines. **On a slower set of machines,
the backlog barely drained:** the first cut took 33 s, the second's backlog remained when the third came 70 s later, and the slowest transfer took 129 s.

#### More machines

The busiest one, two or three ledgers have four 8-core machines each, without `shared_machine`. The other ledgers share the rest.
Each run lasts 60 s, at commit `5212619`.

| Replica machines | Rate/s | p99, ms | Next rate tried | p99, ms |
|---|---|---|---|---|
| 8 | 65,000 | 606; 1,343; 573 | 75,000 | 836; 9,830 |
| 16 | 90,000 | 590; 324; 688 | 100,000 | 7,602 |
| 24 | 90,000 | 324; 672; 6,357 | 102,000 | 15,598 |

The target of 300,000/s is **missed**. From 16 machines on, the busiest ledger is the limit, because it distributes, checks and executes one block at a
time. Its replicas then use at most 1.5 of their 8 cores. The limit also depends on its leader's machine. On 16 machines, 80,000, 90,000 and 100,000/s
all built a backlog under the first leader, and the three runs at 90,000/s in the table had another.

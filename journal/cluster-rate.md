# The highest rate across machines

## Questions

One 32-core machine runs out of CPU time and disk far below 300,000 transfers/s, so only a cluster answers these:

1. What rate does rules version 4 reach before the window and the partitions, and what stops it there? The profiles decide what to speed up besides those two.
2. What rate does it reach with them, and is the busiest leader's CPU or link then full?
3. How long does the network take to recover when that leader is killed, paused or cut off at two thirds of the rate?
4. What changes when each ledger's replicas are in four sites, and when one of those is cut off?
5. Does a power loss of all replicas under load lose nothing with `buffered_io`, and does the same run fail without the log's sync?

A transfer costs the replicas about 300 µs and a load generator about 80, besides 15 cores of fixed cost. So 300,000/s need about 130 busy cores. At 60% utilization
that is 24 replica machines and 5 load machines of 8 cores. The first question needs half of that rate: 16 and 3 machines.

## Method

Every machine is virtual, with 8 cores and 32 GiB, on shared hosts. Traffic passes through tunnels that use the same cores, with a round trip of 2 ms. All processes ran as an
unprivileged user. The busiest one to four ledgers had four machines each, and the others were spread over groups of four by their share of the load. First leaders rotate within a
group, and none was chosen by hand. No machine was replaced. Each run is a new network with a new seed, and each load generator checked every answer and read its final state back.
Latencies are over all generators.

**The machines differ by more than most of our changes.** Each cluster below is a new set, so only runs on one cluster compare.

## Before the window and the partitions

Cluster A had 16 replica machines and 3 load machines, without IFMA.

| Offered/s | Receipts | Saved/s | p50; p99, ms |
|---|---|---|---|
| 90,000 for 30 s | 12 million | all | 283 to 426; 721 to 1,040, by generator |
| 165,000 for 25 s | 15 million | 107,000 | 1,671; 16,122 |

At 107,000/s the busiest leader used 1.95 cores and made 8 full blocks a second. Its execute stage took 0.67 of each second and its loop 0.25, and they took turns. Signatures took 0.43 cores,
the archive with its index 0.29, and the tunnel 0.5. That extrapolated to 7 of 8 cores at 300,000/s.

## With them

Cluster B had IFMA. It grew from 28 and 5 machines to 40 and 6.

| Commit | Machines | Offered/s | Result |
|---|---|---|---|
| `e608ea82` | 28 + 5 | 200,000 rising to 350,000 in 40 s | It saved at most 246,000/s, and p99 was 1,442 ms already at 200,000. |
| `4b29a69b` | 40 + 6 | 300,000 for 30 s | p50 319 ms, p99 762 |
| `4b29a69b` | 40 + 6 | 300,000 for 600 s | p50 340 ms, **p99 1,163**, and a schedule lag that grew to 35 s in the last minute |

We had sized the first cluster by CPU time, and that was wrong. The third ledger shared its machines with six others, and the host took about 3 cores from two of those machines.
It made 5 blocks a second while the busiest ledger had half of its cores free. A ledger needs three of its four replicas, so two slow machines in any group set the p99 of the network.
More machines make that less harmful, because each then has slack.

In the long run, the busiest leader's CPU use rose from 4.6 to 5.3 cores, and its blocks fell from 26 to 18 a second. Each checkpoint had moved the hot set's tombstones to cold
files, from which they were read back. The retention size of 1 GiB was also about the size of the log, so the archive's encoder read every block again from disk. Both were changed:
see [partitions](parallel-execution.md).

### Faults in quick succession

At 220,000/s, the busiest leader was cut off for 10 s at second 15, the next one paused at second 40, and the next one killed at second 70. No operation failed.

| Fault | Worst second's p99, ms | Seconds until p99 is below 1 s |
|---|---|---|
| Cut off | 1,441 | 3 |
| Paused | 6,750 | 20 |
| Killed | 5,111 | 14 |

The last two were double faults. The replica that had returned 15 or 20 s earlier was still over 100 blocks behind, since it caught up at 36 blocks a second while the others made 22.
The ledger needed it for its quorum, and went through three views in 3 s, one with that replica as the leader. Catch-up now fetches from both followers, and a lagging leader is skipped.

### Four sites

Cluster C had 8 replica machines and one load machine, with round trips of 10, 20 and 30 ms from each site to the others. At `933543cf`, with 6 million receipts at 30,000/s, a normal
second had p99 520 ms. Eleven of the first 35 seconds were above 600 ms, with up to 2,293. When the busiest leader's site was cut off, the worst second had 1,949 ms, and p99 was near 620 after 3 s.
The site's return caused 2,686 ms. A block took 63 ms against a limit of 40, because partial checks waited for the farthest replica and timed out.

### A slow set of machines

Cluster D had 44 replica machines and 8 load machines, with IFMA. About ten of them lost 2 to 4.7 cores to the host at any time, even while they used little more than one.

| Commit | Offered/s | Result |
|---|---|---|
| `9e838dcb` | 250,000 rising to 500,000, 30 million receipts | p99 above 1 s from the start. The busiest ledger carried about 250,000/s with its execute stage 90% busy, at 4.8 cores. We interrupted the run. |
| `9e838dcb` | 300,000 for 25 s | The set-up took twice as long as on B, and our timeout ended the run without a report. |
| `4b29a69b` | 300,000 for 25 s | The same, and it did not keep up with the load. |

The last row is the binary that had p99 762 ms on B, so the machines were the cause. We gave this cluster back without a long run.

### Three more sets

We then started three more clusters of 44 and 7 machines, in the hope of one like B. **That was a search for good machines, and it failed.** The table has every run.

| Cluster | Commit | Offered/s | Result |
|---|---|---|---|
| E: no IFMA, round trip 4 ms; one replica of the busiest ledger lost up to 4 cores | `729419fc` | 300,000 for 20 s | At most 225,000/s; p99 9.7 s |
| E | `4b29a69b` | 240,000 for 20 s, 12 million receipts | p50 475 ms, p99 1,917 |
| E | `729419fc` | The same | p50 406 ms, p99 1,475 |
| F: a typical machine lost 1.1 cores | `2ff8bec8` | 300,000 for 20 s | At most 293,000/s; p99 5.1 s |
| F | `2ff8bec8` | 125,000, rising by 25,000 every 10 s | p99 909; 1,064; 1,114; 3,538; 6,750; 6,750 ms |
| G: a typical machine lost 0.7 cores | `763bf8fe` | 180,000, rising by 40,000 | 86,000 to 158,000/s for 48 s, and about 210,000/s after a view change; p99 33 s |
| G | `763bf8fe` | 100,000 for 125 s, with three leader faults | p50 240 ms, p99 1,393 |
| G | `763bf8fe` | 60,000, rising by 30,000 | p99 589; 704; 696; 1,392; 2,621 ms |
| G, in four sites | `763bf8fe` | The same | p99 630; 868; 999; 802; 2,228 ms |

The one pair on E is the only comparison of the changes after `4b29a69b`, and favours them. So the long run has not been repeated with its two causes fixed.

The first run on G shows a fault of ours. The busiest leader lost 3.9 cores, and its execute stage took 2.6 and 3.7 times as long as those of two followers. One follower suspected it from
second 22 on. A view change needs two in the same second, and the others agreed only at second 48.

### Four sites again

Cluster H had 16 replica machines and 2 load machines, five of which lost over 2 cores. At `bf726b03`, with complete checks at a distance and the shorter interval, p50 fell from 415 to about 370 ms.
A block still took 63 ms at the median, so **the partial checks were not its cause, or not the only one.** The two runs are from different machines.

### Power loss

| Cluster | Build | Load | Result |
|---|---|---|---|
| C | `933543cf` | 10 ledgers, 40,000/s, two cuts | No violation in 2,068,002 saved orders; transfers resumed after 3 to 4 s |
| C | The same without the sync in `syncActive` | One cut | No transfer finished after the cut. We did not keep the replicas' logs. |
| H | `bf726b03` | 60,000/s, two cuts | No violation in the two generators' histories |
| H | The same without that sync | One cut | All four replicas of ledgers 0, 7, 8 and 9 reported a damaged log at the same height, and no transfer finished. We read only each machine's last error. |

The histories have no record of the cuts, so the checker did not test the isolation of faults.

## Seeds

At `729419fc`, 20,000 new honest seeds from 1,000,000 and 20,000 new dishonest ones from 1,100,000 passed with deep windows, and reached every counter. The rule that replaces a leader with slow execution came later. As many new ones passed [at `3c9305ce`](independent-check-leader-cost.md#seeds-and-step-faults).

## What stands in the way

1. **A slow leader is replaced late.** Suspicions should last as long as their evidence, or followers should compare their execute times with the leader's directly.
2. **Two slow replicas of one ledger set the network's p99.** No leader change helps there. Less CPU time per transfer gives them slack, and the partitions cost 41 to 86% more than serial execution.
3. **Large blocks are not pipelined within themselves.** The busiest ledger's take 60 to 100 ms each, and a sale can pass it more than once.
4. **500,000/s needs a third less CPU time at the busiest ledger.** Compressed proposals and a shared archive encoding are not built.

## After the work on cost

The question is the second one again: what rate does the cheaper replica reach, does it hold 300,000/s for 10 minutes, and what limits the busiest leader? The faults and the four sites are repeated with it.
So are the three distant sites, which have not been measured with rules version 4.

Clusters I to K are those of [the 200 ledgers](two-hundred-ledgers.md#runs). All runs below have 40 + 6 machines.

| Cluster | Commit | Offered/s | Result |
|---|---|---|---|
| J: no IFMA, quiet hosts | `00a69c83` | 200,000, rising by 50,000 every 10 s | p99 1,064; 778; 991; 2,048; 3,866 ms, and at most 325,000/s. At 300,000/s the busiest leader used 5.35 cores, and its execute stage was 91% busy. |
| K: IFMA, loaded hosts | `2f7e773f` | 250,000, rising by 50,000 | p99 729; 819; 3,178; 3,571; 4,521 ms. The host took 2.6 cores from the leader from second 21, and it was replaced at second 30. The network then saved 445,000/s, with 4.7 cores at that leader. |
| K | `2f7e773f` | 300,000 for 600 s | All 183 million transfers were saved, at a p99 of 32 s and a schedule lag of up to 110 s. |
| K | `bf752301` | 200,000 with three leader faults; four sites; three sites | See [below](#faults-and-sites-on-cluster-k). |
| L: no IFMA, quiet hosts | `db9deb67` | 300,000 for 600 s | All 183 million were saved, at a p50 of 307 ms and a p99 of 1,540. The schedule lag reached 30 s. We started L because K was loaded, ran once, and gave it back. |

In the long run on K, the busiest ledger needed 74,000 requests/s. In periods of 15 s, it committed up to 92,000 while three of its machines lost at most 0.5 cores, and 48,000 to 69,000 while two lost 2 cores or more.
Its replicas then used only 3 to 4 of their remaining 5 or 6 cores. **So a machine that loses a third of its time costs more than its share.** We suspect the waits within a block: the execute stage waits for its slowest
partition, and the tunnel for a core. That was not isolated.

On L the busiest leader's machine was full: 5.8 cores in the replica and 0.7 outside it. In 8 s of the tenth minute, partitions took 10.9 core-seconds, signatures 9.9, the archive and its index 5.2 against 3.1 in
the first minute on J, and the merge of the partitions' writes 2.8. Only a quarter of its blocks in those seconds had a partial lock, against three quarters over the run. Twelve ledgers, not the busiest, changed their view
after suspicions, although the hosts were quiet. We did not find out which monitor raised them. One auditor shared its machine with seven replicas and fell 156 s behind, and the other 34 s; on K, one fell at least 57 s behind.

What stands in the way now:

1. **The busiest ledger's execute stage.** It computes for about half of its busy time and waits for its workers in the rest, and the next block's execution cannot start meanwhile.
2. **That leader's CPU time, without IFMA.** It encodes the whole archive and merges its index like each follower, although it has the least time for that.
3. **The auditors** at this rate.


### Faults and sites on cluster K

**A failed leader.** At `bf75230` and 200,000/s, the busiest leader failed three times, for 10 s each. Nothing was lost. The hosts' load also caused seconds with a p99 of up to 2 s without a fault.

| Fault | Worst second's p99, ms | Seconds until p99 is below 1 s | Target of 5 s |
|---|---|---|---|
| Paused | 1,572 | 3 | Met |
| Killed | 647 | 0 | Met. Its restart then caused three seconds of up to 1,458 ms. |
| Cut off | 12,976 | Not within the remaining 19 s of load | **Missed.** The host took 3 to 5 cores from its successor, and up to 3 from another replica. |

**Four sites.** Each ledger has one replica in each site, and the round trips are 10, 20 and 30 ms. At `bf75230` and 30,000/s, p99 was 413; 434; 598; 671; 565 ms in five periods of 10 s, so one of them **misses** the target of 600 ms.
When the busiest leader's site was cut off for 12 s, the worst second had 1,458 ms, and p99 was back at 600 ms after 3 s, which meets both targets. The site's return caused no second above 600 ms.

The highest rate was last compared at `763bf8f`, on machines whose hosts limited both layouts to about 150,000/s. It was no lower in four sites than in one.

**Three sites.** Each ledger is in one of three sites of ten machines, with round trips of 80, 170 and 230 ms, and all clients are in the most distant site. With 9 million receipts at 30,000/s for 40 s, `bf75230` had a p50 of 459 ms
and a p99 of 1,524, which **misses** the target of 800 ms. The host took 5 cores from a machine of the busiest ledger.

**Power loss.** All 16 replica machines of 10 ledgers lost power twice at 60,000/s, with `buffered_io` and 1 million receipts, at `bf726b0`. Transfers resumed after about 4 s without an operator, and `tessera check` found no violation in
2,169,917 saved orders. In a build without the log's sync, one such cut damaged the logs of all four replicas of a ledger, and the network stopped.

## After the work on the busiest leader

The questions for the next clusters:

1. Does the busiest ledger now have slack at 300,000/s for 10 minutes, do the auditors keep up, and what does its leader's profile show? That needs 40 + 6 machines, as before.
2. On the final code: does that hold in three runs, what is the highest rate for 60 s, and how long is the recovery from each leader fault?
3. How does the highest rate grow with the number of machines? Subsets of one cluster answer that, so that the hosts are the same.
4. Do four sites, three sites and a power loss still behave as before, and does a recorded sample of the receipts pass `tessera check`?

Cluster M had 46 machines with IFMA and a round trip of 1 ms. The host took 0.1 to 0.5 cores from a typical one, and 1.7 to 3.6 from the worst. One machine could send 508 MiB/s.
It was the first cluster that we started for these questions, and the tables have all of its runs. **It was also a better set than K or L, and no earlier commit ran on it,** so the gain of the code alone is not known.
The changes are in [the execute stage](execute-stage.md), [partial checks](partial-checks.md), [the window](window.md), [storage](storage-at-saturation.md) and [the auditors' feeds](auditor-feeds.md).

### 300,000/s for 10 minutes

| Commit | p50; p99, ms | Periods of 10 s with p99 above 1 s | Largest schedule lag, s | Busiest leader's cores | Replicas' cores | View changes |
|---|---|---|---|---|---|---|
| `0c4de036` | 250; 803 | 5 of 60 | 10.4 | 4.2 | 93 | 14 |
| `3c9305ce`, without one replica of each of the four busiest ledgers | 223; 524 | 1 | 6.9 | 4.1 | | |
| `f2378ec8` | 199; 483 | 1 | 5.6 | 4.2 | 86 | 5 |
| `c2f5b42c` | 207; 606 | 2 | 16.7 | 3.9 | 88 | 8 |

The second row was a mistake: processes of the power-loss test still held four replicas' ports. It does not count as a standard run. We stopped the next run after a minute for that reason, and started it again.
In every run the lag fell again after a slow period, and the auditors stayed about 1 s behind.

### Towards 500,000/s

These runs had 50 million receipts. All but the first rose from 400,000/s by 50,000 every 20 s, on 36 + 10 machines.

| Commit | Saved/s | p99, ms | What stood in the way |
|---|---|---|---|
| `0c4de036`, 500,000/s from the start, 40 + 6 | 314,000 to 402,000 | 49,283 | The busiest ledger committed 84,000 of 123,000 requests/s with its execute stage 74% busy. One load machine was full. |
| `8945dac9` | 302,000 to 411,000 | 26,739 | The same, and a leader that lost up to 1.2 cores was kept for 42 s. |
| The window opens on two prepares | 366,000 to 397,000 | 18,612 | A lock took 120 ms, and two blocks without one closed the window for half of the time. |
| The window opens on arrival | 446,000 to 452,000 | 3,637 | The followers' execute stages were 79 to 93% busy. The generators started 15 s late. |
| `c2f5b42c`, 400,000/s for 60 s | All | 655 | Nothing: the busiest leader used 5.0 cores. [Its phases](where-the-time-goes.md#across-machines-at-400000s) are in the last table. |
| `c2f5b42c`, 500,000/s from the start | About 450,000 for 20 s, and then less than half | No report | See below. Our timeout ended the generators 70 s after the load. |

In the last run, the busiest ledger first committed 103,000 to 105,000 requests/s, with the leader's execute stage 80 to 89% busy and 6.4 of its 8 cores in use. That is the limit of this hardware, and 500,000/s needs 123,000.
From second 25, the host took 4.4 cores from the leader of ledger 7. That ledger made 1.9 blocks a second and shed 2,000 orders a second, and the busiest ledger fell to 35,000 to 49,000 requests/s.
One follower suspected that leader twice, and the view never changed. **That is an open bug, and we have not reproduced it.**

Our first guesses were the leader's link and the SDK's queue of shed orders. The link was 40% used, and the slow drain was one load machine.

### Rate against machines

At `956e0513`, three networks ran at once on different machines of the cluster, each with 20 million receipts and steps of 20 s. The table has the p99 of each 10 s, in ms.

| Replica machines | Steps, thousands per second | p99 |
|---|---|---|
| 4 | 20, 30, 40, 50, 60 | 802, 438; 655, 589; 532, 573; 778, 901; 3,014, 5,177 |
| 8 | 60, 80, 100, 120, 140 | 1,146, 331; 454, 802; 573, 696; 3,145, 5,963; 7,733, 11,534 |
| 20 | 160, 200, 240, 280, 320 | 1,310, 729; 876, 1,146; 1,589, 2,392; 811, 688; 917, 1,228 |

On 20 machines, the step of 240,000/s failed and the next passed. Five ledgers changed their leader in that run, among them the busiest, whose machines lost about a core each.

### Leader faults

At 260,000/s, the busiest leader was cut off, paused and killed for 10 s each, about 30 s apart. No operation failed.

| Commit | Seconds until p99 is below 1 s: cut off; paused; killed | Notes |
|---|---|---|
| `8e9a140e` | Not valid | Our script took a new metric for the leader's, and paused two replicas and then killed three. The ledger stopped twice, and lost nothing. |
| `35ed268f` | 2; 33; 3 | After the pause, every quorum needed a follower whose link from the new leader carried 24 to 39 of the 42 MB/s. Only the other follower suspected the leader. |
| `c2f5b42c`, at 270,000/s | 2; 2; 0 | The worst seconds had 1,130; 1,196; 504 ms. No link was slow, so the rule that was added for the previous row did not show here. |

### Power loss

| Build | Load | Result |
|---|---|---|
| `306248b8` | 10 ledgers on 16 machines, 60,000/s, two cuts | No violation in 2,477,119 saved orders. Our timeout ended the final reads early, so this run does not count. |
| The same without the log's sync | The same | Nine ledgers reported a damaged log on all four replicas, and no transfer finished after the first cut. |
| `c2f5b42c` | 40 ledgers on 40 machines, 60,000/s, two cuts | No failed operation, and no violation in 2,477,215 saved orders and 3.5 million final reads. This is the recorded check on a cluster. |

The histories have no record of the cuts, so the checker did not test the isolation of faults. A first attempt was stopped before any cut, because it had generators on machines that would have lost power.

**Four sites, three sites and 200 ledgers were not repeated** after this work, although it changed the partial checks and the leader monitors.

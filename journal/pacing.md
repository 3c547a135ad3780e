# How soon blocks and channel batches are sent

## Problem

A block costs milliseconds of CPU across the network whatever it holds ([roofline](roofline.md)). Waiting shares that cost among
more transfers, but each transfer waits for two blocks. `experiments/pacing/build.sh` builds the variants.

The first rule, an interval of 3 times the whole commit time, slowed the busiest ledger most, because its blocks are largest.
The small ledgers took the CPU, and 8 cores saved 2,420/s with 300,000 receipts. The adaptive rules below multiply only the
overhead: the commit time less the payload's share. Their interval stays between 50 and 250 ms.

## Options

One run each on 32 cores with IFMA, 2 million receipts, 30,000/s. The hold time applies to batches that no client waits for.

| Interval | p50, p99 ms | Read p99 | µs per transfer |
|---|---|---|---|
| None, no hold | 227, 721 | 295 | 879 |
| 30 ms | 73, 166 | 75 | 728 |
| 50 ms | 103, 160 | 46 | 620 |
| 50 ms, no hold | 108, 147 | 48 | 578 |
| 6 x overhead | 89, 145 | 39 | 640 |
| 16 x overhead | 105, 182 | 48 | 619 |

Three runs each without IFMA: p99 in ms, and the range of µs per transfer. The 8-core runs had 1 million receipts and ran
concurrently on separate cores. The last row's 30,000/s runs were on a noisier host than the rest of that column.

| Interval, hold time | 30,000/s | 50,000/s | 60,000/s | 8 cores, 5,000/s |
|---|---|---|---|---|
| 6 x, 400 ms | 266, 176, 172; 744-830 | | 8,258, 4,653, 4,850; 655-787 | 770, 532, 422; 1,412-1,433 |
| 6 x, 100 ms | 207, 184, 176; 783-830 | | | 467, 451, 483; 1,433-1,442 |
| **16 x, 400 ms** | 319, 315, 295; 590-646 | 786, 1,008, 434; 538-561 | 3,277, 942, 1,458; 511-556 | 664, 532, 598; 1,074-1,217 |
| 16 x, 100 ms | 319, 315, 307; 633-657 | | | 729, 664, 655; 1,130-1,199 |
| 24 x (overhead - 7 ms), 400 ms | 524, 225, 262; 718-779 | 1,393, 1,606, 1,540; 590-597 | | |

## Decision

We kept 16 and 400 ms. We first switched to 6 on the 30,000/s column alone, which was wrong: with 60,000/s offered it saved
29,073 to 37,396/s, against 38,768 to 48,598/s. The offset rule was meant to have both benefits, and still lost at 50,000/s.

The cost is latency on a machine with idle cores: at 30,000/s, about 130 ms of p99 without IFMA and 40 ms with it. The long hold
saves 0 to 7% of CPU without IFMA and showed no gain with it. The last section removes that cost.

## A longer interval for large ledgers

Raising the payload that counts as a block's fixed cost from 64 KiB to 192 KiB gave 262 µs per transfer against 288 in one run at
95,000/s, so we adopted 128 KiB. Alternating runs then showed p99 291 and 283 ms at 30,000/s against 197 and 233, and no higher top
rate: 275 and 255 µs against 249 and 257. We went back to 64 KiB.

## Slow commits are not always a CPU shortage

At the peak with 20 million receipts, p99 followed the host's steal time while about 10 cores were idle, and the disk's writes per
second halved. Steal and slow syncs lengthen a commit, and the rule multiplied that by 16. To compare under the same conditions,
one run without IFMA changed the interval's limit every 4 s. Cells are the median second's p99 in ms, and the number of seconds.

| Limit | Steal of 0-3 cores | 3-6 | 6-9 | Over 9 | Busy cores at low steal |
|---|---|---|---|---|---|
| 250 ms | 219 (14) | 467 (2) | | 844 (2) | 15 |
| 75 ms | 205 (16) | 213 (2) | | | 16 |
| 50 ms | 154 (15) | 166 (1) | 246 (2) | | 18 |

For two seconds the cell is the worse one. With the data on tmpfs, the first column was 164, 168 and 139 ms.

The limit now rises from 50 to 250 ms as the idle share of the process's CPUs falls from 30% to 15%. It ends above zero because
this kernel leaves 5 or 6 of 32 cores idle at any load. Run-queue wait was no usable signal: CPU pressure was 42% at 30,000/s and
49% at 80,000/s. Where the idle share is unknown or misleading (outside Linux, under a cgroup quota, in the simulator), the limit
stays at 250 ms.

| Load | Before | After |
|---|---|---|
| 30,000/s, 20 million receipts: µs per transfer | 462 to 516 | 601; 625 |
| 80,000/s, 4 million receipts, 20 s, one run each: saved/s, p99, µs | 78,964, 307 ms, 321 | 78,676, 336 ms, 319 |

So the lower latency at the peak costs about three otherwise idle cores. [disk-congestion.md](disk-congestion.md) has whole runs.

## Small ledgers wait longer

Half of all blocks belong to the 20 smallest ledgers, which have an eighth of the traffic, and few transfers wait for three of them. In a model of
the peak with equal p99, an interval proportional to a ledger's traffic to the power of -0.1, -0.2, -0.3 and -0.4 needs 650, 601, 603 and 633 blocks per
second, instead of 793. The power -0.2 is -0.25 of the payload, which a leader knows. It applies only on a busy shared machine, since it would
otherwise add latency for nothing. The same change moved the range of a shortage from 32-15% idle time to 38-24%, because 32 cores rarely fall to 15%.

Three alternating runs without IFMA, with 8 million receipts. The host became faster during the series, which overstates the gain: against the mean of
its neighbors, a run saves 18 and 30 µs.

| Load | Before: µs; p99 in ms | 38 to 80 ms, with 50 ms at 96 KiB |
|---|---|---|
| 30,000/s, 20 s | 611, 549, 518; 195, 190, 188 | 562, 503, 488; 197, 193, 193 |
| 85,000/s, 40 s | 373, 317, 304; 5,636, 2,392, 811 | 335, 299, 350; 4,325, 647, 11,534 |

The second row follows [the disk's slow periods](write-bandwidth.md), and shows no effect of the pacer. With IFMA and 2 to 5 cores of steal time, two pairs at the
peak took 656 and 629 µs before, and 603 and 600 after.

That leaves no margin below 200 ms, so we kept 30 to 70 ms, with 50 ms at 64 KiB. A model puts it 12 ms lower and 11 µs higher. It was not timed against the others.
On another host, with up to 1.2 cores of steal time, six runs of 10 s had a p99 of 215, 195, 190, 205, 199 and 190 ms, at 573 to 646 µs.

## One rule

The changes above had grown into five regimes of the idle ratio. Below 38% of idle time, the interval rose towards 64 times the commit's overhead, and the peak ran at just that ratio. Between 60 and 38% it was 50 ms, however little that saved.
Load from other programs counted too: beside compilers with a nice value of 19, each sale of an idle network took 360 ms.

[The rule](../docs/architecture.md#block-intervals) now has one curve. Its constants have these sources:

| Constant | Source |
|---|---|
| 62 ms at 40% of idle time, or about 45 ms for a typical ledger | [Fixed intervals](block-cost.md#rules-version-4-what-a-shorter-interval-costs) had their best p99 near 40 ms, with a third of the time idle. |
| Halving per 10% | With 12% and 250 ms at 16%, a saturated machine took 0 to 6% more CPU time per transfer than under the old rule, in the last column below. The steeper curve was not timed. |
| The weights | The cube root of the rate and the square root of the cost give 40 ledgers about the fourth root that they had. A power of 0.4 instead of 0.25 changed the p50 by +3%, with a standard error of 7. |
| Half of a commit's duration | It replaces the rule for blocks of 1 MiB, and makes fewer blocks on a slow disk. |
| Eight times a commit's duration | It replaces the two factors of the overhead. The time of niced processes also counts as idle now. |

The final rule was not timed by itself on 32 cores or on a cluster. These runs alternated on 8 cores that other work also used, so only large differences count. Cells are the p50 in ms, and the replicas' cores. The first four columns have six ledgers, and the others ten.

| Rule | Idle chain, ms per hop | 100/s | 1,000/s | 4,000/s | 8,000/s | 19,000/s offered |
|---|---|---|---|---|---|---|
| Old | 20; 29; 38 | 40; 32; 112 at 1.6; 1.6; 1.1 | 85; 97; 126 at 1.6; 1.4; 1.6 | 102; 125; 125 at 2.1; 2.1; 2.1 | 186; 176; 203 at 575; 514; 580 µs | 496; 487; 786 at 321; 329; 341 µs |
| New, 20 ms when idle | 14; 16; 28 | 13; 18; 33 at 2.0; 1.7; 2.0 | 50; 63; 56 at 2.5; 2.1; 2.5 | 63; 67; 70 at 3.1; 3.1; 3.1 | | |
| **New, 30 ms** | 14; 14; 15 | 20; 17; 21 at 1.9; 1.8; 1.9 | 60; 60; 68 at 2.3; 2.4; 2.4 | 77; 86; 97 at 2.5; 3.1; 2.9 | 158; 207; 170 at 579; 584; 576 µs | 381; 512; 438 at 334; 348; 329 µs |

**The price is CPU time on a machine that has it to spare:** a fifth to two thirds more below 40% of busy time, for a quarter to half less latency. For the same reason, the rule spends a part of any saved CPU time on shorter intervals,
so a cheaper transfer shows partly as lower latency. Compare CPU times at saturation, or with a fixed interval.

Rejected by reasoning: an interval that is a multiple of the commit's duration, which diverges for the busiest ledger; and measuring the idle time of a dedicated machine, where a backup job would raise the latency eightfold and save nothing.

**What went wrong.** More blocks per second made a simulated follower miss its time limit for catching up on links of 2 MB/s. It buffered only 128 heights, so it dropped live proposals and fetched them again, and a third copy of each slow response
came over the leader's link. It now buffers 512, and spares the leader while both followers are answering. The catch-up takes 4.3 s instead of over 8, and fetches 17 MB instead of 30.

## A lower limit at saturation

Near saturation, one machine has a p50 of about half a second, and a sale's four intervals of up to 250 ms looked like the cause. One lower limit for every network would also have removed the special case for over 40 peers,
whose interval stretches only up to 110 ms. `experiments/pacing/interval-limit.patch` applies such a limit, times the weight if that is below 1.

Six networks on 32 cores without IFMA, with 3 million receipts, each ran three loads of 10 s with the limits in a rotating order. Three were offered 75,000/s, and three 90,000.

| Limit | p99 at 75,000/s, ms | At 90,000/s | Median p50, ms | Median µs per transfer |
|---|---|---|---|---|
| **250 ms** | 1,393; 926; 819 | 1,032; 1,024; 1,409 | 573 | 375 |
| 150 ms | 1,311; 1,065; 1,180 | 1,294; 975; 1,802 | 647 | 407 |
| 110 ms | 1,016; 1,212; 1,212 | 1,802; 2,015; 999 | 602 | 419 |

**The guess was wrong.** The machine had 23 to 27 busy cores, so shorter intervals only turned the wait for a block into a wait for a core, at 9 to 12% more CPU time. The limit and the special case stay.

The weight could absorb that case, if it used the number of active peers instead of the deliveries. By a model, that gives 200 ledgers about the 85 ms that they had. We did not build it: only a cluster carries
200 ledgers, and their CPU time has little margin to its target.

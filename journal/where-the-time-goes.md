# Where the time goes

The [phase report](../docs/benchmarking.md#where-the-time-goes) of the standard workload at full size, before and after each large change.

## The protocol of `877c948`

That binary records no phases. The tables are from `64a91a2f`, which adds the recording and changes nothing else in a replica or the SDK. It alternated with
`877c948` three times on a 32-core AMD EPYC virtual machine, with 40 ledgers and 20 million receipts. No operation failed, and no view changed.

```sh
bin/measure -phases phases -receipts 20000000 -seed 1 idle-chain:sales=20 steady:rate=30000,seconds=45  # 877c948: no -phases
```

| | `877c948` | `64a91a2f`, recording |
|---|---|---|
| Transfer p50, ms | 291; 287; 279 | 279; 291; 283 |
| Transfer p99, ms | 1,008; 786; 705 | 705; 729; 705 |
| Transfers/s until the last one finished | 28,689; 28,624; 28,741 | 28,678; 28,718; 28,899 |
| CPU per transfer, µs | 657; 637; 646 | 640; 656; 649 |
| Idle chain of 20 sales, ms per hop | 593; 579; 574 | 580; 576; 579 |

The cost of the recording is below the spread of these runs.

### Orders

This is the third run, whose mean lay between the other two. All 21,340 sampled orders were traced, and their p99 of 731 ms is 4% above that of all orders.
Times are in ms. The last column is the idle chain.

| Phase | Orders, % | p50 | p99 | Mean | Mean of slowest 1% | Limit | Idle p50 |
|---|---|---|---|---|---|---|---|
| client | 100 | 3.3 | 7.4 | 3.4 | 3.1 | 0 | 0.1 |
| source transit | 100 | 13 | 38 | 14 | 13 | 0.2 | 0.3 |
| source pool | 100 | 22 | 61 | 24 | 26 | 0 | 0 |
| source block | 100 | 13 | 31 | 14 | 13 | 0.5 | 2.7 |
| reserve hold | 55 | 0.5 | 2.8 | 0.4 | 0.8 | 0 | 0.1 |
| reserve transit | 55 | 26 | 63 | 14 | 28 | 0.1 | 0.1 |
| reserve pool | 55 | 0 | 33 | 0.8 | 0.9 | 0 | 0 |
| reserve block | 55 | 12 | 32 | 7.3 | 6.3 | 0.3 | 3.4 |
| destination hold | 100 | 0.5 | 2.9 | 0.7 | 0.6 | 0 | 0.1 |
| destination transit | 100 | 26 | 62 | 26 | 30 | 0.1 | 0.8 |
| destination pool | 100 | 0 | 32 | 1.4 | 7.8 | 0 | 0.2 |
| destination block | 100 | 13 | 31 | 14 | 8 | 0.5 | 3.3 |
| register hold | 86 | 0.6 | 258 | 9.8 | 239 | 0 | 102 |
| register transit | 86 | 20 | 60 | 19 | 9.7 | 0.1 | 0.2 |
| register pool | 86 | 0 | 44 | 1.8 | 27 | 0 | 0 |
| register block | 86 | 12 | 31 | 12 | 7.7 | 0.5 | 3.3 |
| outcome | 100 | 121 | 382 | 118 | 468 | 0.2 | 461 |
| **total** | 100 | **280** | **731** | **280** | **888** | **2.4** | **581** |

The limit counts no computing and no queueing. A block is two syncs of 0.2 ms and four messages of 0.03 ms, the fastest in the run, and a transit is the fastest on its link.
The mean is 117 times that. It consists of:

| Part | ms | What it is |
|---|---|---|
| The outcome | 118 | The issuer's held acknowledgement, the destination's block that records it, and the client's polls and registry query |
| Transits between ledgers, and pools | 87 | Mostly the wait for each ledger's next block. A leader leaves small frames unread until then, so it shows as transit. |
| Blocks | 47 | About 13 ms each, against 3 ms when idle |
| The client, and the transit to the source | 17 | The report does not separate the SDK's send queue from the leader's input queue. |
| Holds | 11 | Almost all of it is the `Settle`, on channels without other urgent messages. |

### Machine and replicas

| | Computing, % | Kernel, % | Disk wait, % | Idle, % | Sending, % | Disk busy, % | Mean sync, ms | Written MiB/s | Sent MiB/s |
|---|---|---|---|---|---|---|---|---|---|
| First run | 47 | 12 | 5.8 | 35 | 4.1 | 80 | 0.9 | 281 | 187 |
| Second run | 47 | 13 | 8.5 | 32 | 4 | 82 | 2 | 283 | 183 |
| Third run | 49 | 12 | 6 | 33 | 4.1 | 82 | 1 | 293 | 190 |

These percentages are of the 30 cores to which the ticks of `/proc/stat` summed. The report now counts the missing two as busy, which would add about 2.5 points to computing and kernel.
The processes' own counters give 18.8 busy cores. At 649 µs per transfer, 32 cores allow 49,000/s. [The roofline](roofline.md) estimated 160 µs for the fast path.

| Replica, in % of one thread | Computing | Kernel | Sending | Syncing | CPU wait | Input wait | Sent MiB/s |
|---|---|---|---|---|---|---|---|
| 0/0, the busiest leader | 55 | 8.4 | 5.5 | 2.2 | 21 | 47 | 20 |
| 0/2 | 46 | 5.4 | 0.5 | 2.2 | 16 | 54 | 0 |
| 0/3 | 42 | 4.7 | 0.5 | 2.2 | 17 | 58 | 0 |

A third of the machine is idle, and even the busiest event loop waits for half of the time. Orders mostly wait for timers, so the coordination has to change first.

### The slowest 1%

They waited for others. Of their 608 ms above the mean, 350 are in the outcome and 229 in the hold of the `Settle`. In each run, the three largest parts were outcomes at
issuers among ledgers 29 to 38, whose quiet channels have no urgent message to carry the held ones. Their blocks were faster than the mean, and at most 11% of them fell
into any 2 s. So no machine or fault caused them, although the second run had 2 s with a mean sync of 8.7 ms, and a block p99 of 67 ms.

## The protocol of rules version 4

Commit `e810723a` alternated with `877c948` five times, on the same kind of machine. The median p99 was 496 ms
against 754, which **misses** the target of half. An earlier comparison, of `70964be9`, had 705; 500; 557 against 819; 705; 721.

| | `e810723a` | `877c948` |
|---|---|---|
| Idle chain of sales, ms per hop | 13; 14; 14; 14; 14 | 600; 578; 576; 573; 573 |
| At 30,000/s: transfer p50, ms | 154; 158; 164; 162; 164 | 295; 287; 274; 274; 274 |
| Transfer p99, ms | 479; 549; 373; 934; 496 | 762; 754; 705; 1,196; 696 |
| Read p99, ms | 109; 122; 86; 295; 109 | 84; 78; 70; 311; 47 |
| Longest schedule lag, s | 1.1; 1.0; 0.6; 1.5; 0.7 | 2.3; 2.3; 1.9; 2.2; 2.2 |
| CPU per transfer, µs | 593; 607; 600; 614; 616 | 598; 634; 614; 619; 604 |
| Written per transfer, KB | 10.4; 10.2; 10.3; 10.2; 10.4 | 9.5; 9.5; 9.4; 9.4; 9.4 |
| Memory, GiB | 33.6; 34.0; 33.6; 34.0; 33.6 | 36.5; 35.8; 36.2; 36.3; 35.9 |
| Issuance of the receipts, s | 42; 43; 39; 46; 41 | 70; 52; 51; 54; 54 |

### Orders

This is the run with the median p99. All 21,383 sampled orders were traced.

| Phase | Orders, % | p50 | p99 | Mean | Mean of slowest 1% | Limit | Idle p50 |
|---|---|---|---|---|---|---|---|
| client | 100 | 3.5 | 8.5 | 3.6 | 5 | 0 | 0.1 |
| source transit | 100 | 15 | 66 | 17 | 41 | 0.2 | 0.2 |
| source pool | 100 | 22 | 77 | 24 | 52 | 0 | 0 |
| source block | 100 | 14 | 82 | 18 | 72 | 0.5 | 2 |
| reserve hold | 56 | 0.6 | 3.9 | 0.4 | 1.4 | 0 | 0 |
| reserve transit | 56 | 24 | 63 | 14 | 17 | 0.1 | 0.1 |
| reserve pool | 56 | 0 | 56 | 1.8 | 31 | 0 | 0 |
| reserve block | 56 | 14 | 82 | 10 | 63 | 0.3 | 2.1 |
| destination hold | 100 | 0.6 | 3.6 | 0.8 | 1.8 | 0 | 0 |
| destination transit | 100 | 23 | 64 | 25 | 18 | 0.1 | 0.1 |
| destination pool | 100 | 0 | 55 | 3.1 | 36 | 0 | 0 |
| destination block | 100 | 14 | 79 | 18 | 71 | 0.5 | 2.2 |
| register hold | 93 | 0.6 | 3.6 | 0.7 | 1.7 | 0 | 0.1 |
| register transit | 93 | 19 | 63 | 20 | 17 | 0.1 | 0.1 |
| register pool | 93 | 0 | 52 | 2.7 | 31 | 0 | 0 |
| register block | 93 | 14 | 74 | 16 | 61 | 0.5 | 1.9 |
| outcome | 100 | 2.2 | 34 | 3.8 | 31 | 0.2 | 0.2 |
| **total** | 100 | **163** | **485** | **178** | **552** | **2.5** | **12** |

The limit is counted as above. The mean is 71 times the limit, and the idle chain 5 times. The outcome fell from 118 ms to 4, and the holds from 11 to 2. What remains of the mean:

| Part | ms | What it is |
|---|---|---|
| Transits and pools | 108 | The wait for each ledger's next block, about half of an interval of 50 ms, up to four times |
| Blocks | 62 | About 14 ms each, against 2 when idle |
| The client, the outcome and the holds | 9 | |

### Machine and replicas

| | Computing, % | Kernel, % | Disk wait, % | Idle, % | Sending, % | Disk busy, % | Mean sync, ms | Written MiB/s | Sent MiB/s |
|---|---|---|---|---|---|---|---|---|---|
| The median run | 50 | 13 | 11 | 26 | 4.2 | 86 | 2.4 | 322 | 207 |
| Its worst 2 s | 51 | 13 | 28 | 7.2 | 8 | 97 | 9.9 | 292 | 198 |
| The worst run's worst 2 s | 44 | 9.7 | 41 | 6.2 | 8.3 | 95 | 23 | 195 | 187 |

The busiest leader computes for 56% of one thread's time, waits 23% for a core, and syncs for 6%. At the machine's 666 µs per transfer, 32 cores allow 48,000/s.

### The slowest 1%

They no longer wait for timers, but for the disk. In the five runs, 83, 83, 35, 100 and 90% of them fell into the same 2 s, in which the mean sync took 10 to 23 ms. Each of their four blocks then took
60 to 70 ms in the median run, at all ledgers. [A longer pause of the background writes](disk-congestion.md#rules-version-4-a-longer-pause-did-not-help) did not help.

### What stands in the way

- **The block interval** is 60% of the mean. It is 50 ms because a block has a fixed cost, and the machine is already 63% busy. A shorter one needs cheaper blocks and fewer deliveries.
- **Eight syncs in sequence** lie on a sale's path, two in each block, and the next block cannot start during them. That makes the tail follow the disk. A window of blocks removes the second part.

## The window of blocks and the partitions

Commit `1ba643e3` alternated with `877c948` five times, on the same kind of machine. The median p99 was 672 ms
against 1,163, which **misses** the target of half, and the later one of 150 ms. No operation failed, and no view changed.

| | `1ba643e3` | `877c948` |
|---|---|---|
| Idle chain of sales, ms per hop | 13; 14; 16; 17; 14 | 587; 576; 581; 582; 572 |
| At 30,000/s: transfer p50, ms | 199; 182; 455; 244; 227 | 315; 385; 1,966; 455; 279 |
| Transfer p99, ms | 672; 590; 901; 901; 606 | 745; 1,163; 4,391; 1,491; 696 |
| Read p99, ms | 176; 123; 209; 240; 147 | 80; 158; 3,441; 623; 48 |
| Longest schedule lag, s | 1.3; 1.3; 2.2; 2.2; 0.9 | 2.4; 3.0; 15.8; 4.8; 1.8 |
| CPU per transfer, µs | 647; 653; 664; 660; 672 | 640; 666; 745; 683; 634 |
| Written per transfer, KB | 10.1; 10.1; 8.8; 9.6; 9.2 | 9.4; 9.1; 8.6; 8.9; 9.7 |
| Memory, GiB | 37.8; 37.2; 37.6; 37.0; 36.8 | 36.2; 36.7; 38.5; 37.3; 36.0 |
| Issuance of the receipts, s | 39; 41; 60; 42; 35 | 57; 58; 62; 63; 56 |
| Wait for the host's CPUs in the whole run, core-seconds | 16; 15; 960; 139; 8 | 48; 167; 662; 386; 9 |

The ratio of 0.58 is no gain over the 0.66 of `e810723a`. The host's other load delayed three runs of `877c948` and two of this commit by more than 100 core-seconds, and so raised the median of `877c948`.
In the other two pairs, `877c948` had its usual p99, 745 and 696 ms, and this commit had 672 and 606. **This commit is probably slower here than `e810723a`:** its three undisturbed runs had a p50 of 182 to 227 ms
against 154 to 164, a p99 of 590 to 672 against a median of 496, and 3 GiB more memory. The two commits ran on different machines, and were not alternated.

In the third pair, with 22% of the CPU time stolen during this commit's load, it carried 29,857/s at a p99 of 901 ms. `877c948` waited less for the host, and carried 25,750/s at 4,391 ms.

### Orders

This is the first run, which had the median p99. All 21,342 sampled orders were traced.

| Phase | Orders, % | p50 | p99 | Mean | Mean of slowest 1% | Limit | Idle p50 |
|---|---|---|---|---|---|---|---|
| client | 100 | 3.8 | 10 | 3.9 | 4.3 | 0 | 0.1 |
| source transit | 100 | 12 | 87 | 17 | 45 | 0.2 | 0.2 |
| source pool | 100 | 22 | 87 | 24 | 39 | 0 | 0 |
| source block | 100 | 19 | 134 | 30 | 83 | 0.6 | 2.3 |
| reserve hold | 57 | 0.5 | 5 | 0.4 | 0.9 | 0 | 0 |
| reserve transit | 57 | 29 | 141 | 19 | 73 | 0.1 | 0.1 |
| reserve pool | 57 | 0 | 43 | 1.4 | 5.6 | 0 | 0 |
| reserve block | 57 | 20 | 149 | 19 | 90 | 0.4 | 2.5 |
| destination hold | 100 | 0.5 | 4.7 | 0.7 | 1.6 | 0 | 0 |
| destination transit | 100 | 28 | 147 | 32 | 87 | 0.1 | 0.1 |
| destination pool | 100 | 0 | 43 | 2.4 | 5.6 | 0 | 0 |
| destination block | 100 | 19 | 141 | 31 | 92 | 0.6 | 2.6 |
| register hold | 93 | 0.5 | 5.3 | 0.7 | 1.6 | 0 | 0.1 |
| register transit | 93 | 25 | 136 | 28 | 83 | 0.1 | 0.1 |
| register pool | 93 | 0 | 45 | 2.3 | 6.2 | 0 | 0 |
| register block | 93 | 19 | 134 | 29 | 96 | 0.6 | 2.2 |
| outcome | 100 | 2.3 | 57 | 5.6 | 24 | 0.2 | 0.3 |
| **total** | 100 | **197** | **665** | **247** | **736** | **2.9** | **12** |

The limit is counted as above. The mean is 85 times the limit, and the idle chain 4 times. The mean consists of:

| Part | ms | Second run | Fifth run | `e810723a` | What it is |
|---|---|---|---|---|---|
| Transits and pools | 126 | 116 | 140 | 108 | The wait for each ledger's next block |
| Blocks | 109 | 77 | 97 | 62 | About 19 ms each at the p50, against 14 at `e810723a` and 2 when idle |
| The client, the outcome and the holds | 11 | 10 | 11 | 9 | |

### Machine and replicas

| | Computing, % | Kernel, % | Disk wait, % | Idle, % | Stolen, % | Sending, % | Disk busy, % | Mean sync, ms | Written MiB/s | Sent MiB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| First run | 52 | 12 | 16 | 20 | 0.3 | 5.6 | 89 | 5.1 | 313 | 206 |
| Its worst 2 s | 46 | 12 | 32 | 11 | 0.2 | 6.9 | 94 | 11 | 310 | 148 |
| Second run | 52 | 12 | 8.8 | 27 | 0.4 | 6 | 84 | 1.8 | 310 | 205 |
| Third run | 43 | 10 | 9.6 | 16 | 22 | 11 | 94 | 4.8 | 262 | 186 |
| Fourth run | 50 | 12 | 13 | 21 | 4.3 | 7.7 | 89 | 4.5 | 296 | 200 |
| Fifth run | 54 | 12 | 10 | 23 | 0.5 | 5.9 | 83 | 3.5 | 285 | 198 |

In the first run, the busiest leader computes for 58% of one thread's time, waits 36% for a core, and syncs for 12%. At the machine's 683 µs per transfer, 32 cores allow 47,000/s.

### The slowest 1%

In the four runs with little stolen time, they waited for the disk. 35, 53, 67 and 45% of them fell into the same 2 s, in which the mean sync took 10 to 16 ms. In the first run, each of their four blocks took 83 to 96 ms,
and each transit between ledgers 73 to 87. In the third run, 66% fell into 2 s in which 28% of the CPU time was stolen.

### What stands in the way

- **The disk** is 83 to 94% busy, and a sale still has eight syncs in sequence. The window did not shorten the tail here: a block's p99 is 97 to 149 ms in the undisturbed runs, against 74 to 82 at `e810723a`.
  The disk alone does not explain that, since the second run's mean sync of 1.8 ms is below the 2.4 of `e810723a`'s median run. The cause was not isolated.
- **The wait for the next block** is half of the mean, and alone near the 150 ms that the p99 should have. The machine is 64% busy, so a shorter interval still needs cheaper blocks.

### The window's commit is slower on one machine

`763bf8fe` alternated with `e810723a` on one 32-core machine, with 3 million receipts at 30,000/s for 20 s. The host's other load rose during the third round.

| | `e810723a` | `763bf8fe` | The same without the extended attribute of each vote |
|---|---|---|---|
| p99, ms | 238; 244; 1,065 | 422; 311; 1,163 | 336; 639; 1,114 |
| CPU per transfer, µs | 501; 488; 597 | 578; 541; 609 | 552; 604; 597 |

**That is a regression of 11 to 15% in CPU time in the two quiet rounds, and we did not find its cause.** The attribute was a wrong guess. One more round, with 1.5 million receipts on the loaded host, had a p99 of
393 ms at 613 µs for `e810723a`, 827 at 665 for `763bf8fe`, and 1,081 at 662 without the shorter interval of an idle machine. The window and the partitions were not turned off singly.

## Across machines, at 300,000/s

This is the run of 30 s at `4b29a69b`, on 40 replica machines and 6 load machines of 8 cores. [The other runs](cluster-rate.md) had slower machines or no recording. All 143,387 sampled orders were traced.

| Phase | Orders, % | p50 | p99 | Mean | Mean of slowest 1% |
|---|---|---|---|---|---|
| client | 100 | 3.5 | 32 | 4.3 | 4.1 |
| source transit | 100 | 12 | 70 | 16 | 17 |
| source pool | 100 | 24 | 95 | 27 | 34 |
| source block | 100 | 32 | 167 | 49 | 62 |
| reserve hold | 60 | 1.2 | 16 | 1.7 | 2.8 |
| reserve transit | 60 | 15 | 175 | 14 | 93 |
| reserve pool | 60 | 0.3 | 78 | 6.8 | 27 |
| reserve block | 60 | 34 | 163 | 30 | 100 |
| destination hold | 100 | 1.6 | 16 | 3.1 | 6.3 |
| destination transit | 100 | 14 | 171 | 22 | 79 |
| destination pool | 100 | 0.5 | 87 | 12 | 21 |
| destination block | 100 | 36 | 166 | 52 | 74 |
| register hold | 93 | 1.4 | 15 | 2.6 | 4.2 |
| register transit | 93 | 14 | 179 | 20 | 113 |
| register pool | 93 | 0.5 | 71 | 11 | 32 |
| register block | 93 | 36 | 166 | 48 | 121 |
| outcome | 100 | 13 | 100 | 19 | 55 |
| **total** | 100 | **317** | **760** | **337** | **846** |

The report's own limit of 0.7 ms is wrong here, because the hosts' clocks differ by more than a transit. By hand, 3.5 blocks of two round trips of 2 ms and two syncs of 0.4 ms, and 4.5 transits of 1 ms, give 21 ms.
The mean is 16 times that: 179 ms in blocks, and 129 waiting for the next one. A block of the busiest ledger has about 2 MB, and is sent, checked and executed whole, one step after another.

| | Computing, % | Kernel, % | Disk wait, % | Idle, % | Stolen, % | Mean sync, ms | Written MiB/s |
|---|---|---|---|---|---|---|---|
| The busiest leader's machine | 48 | 13 | 0.6 | 38 | 0.6 | 0.5 | 98 |
| A load machine | 35 | 17 | 0 | 40 | 8.9 | | |
| The least idle machine in the worst 2 s | 31 | 18 | 1.2 | 19 | 30 | 2.6 | 61 |

A transfer took 495 µs of CPU time on all machines, tunnels included, so their cores allow 744,000/s. The busiest leader's machine allows about 480,000/s when new, and 400,000/s after 10 minutes. Its execute stage
was 65% busy and its loop 37%, and it sent 179 MiB/s. Execution took 1.7 of its 4.4 cores, signatures 0.45 and the archive's encoder 0.43.

The slowest 1% waited for a slower machine. Their largest excess was in transits to ledger 4, whose machines hold five ledgers, and one of which lost 30% of its time to the host.

## One pacing rule, on a quiet host

Commit `ea7d5ce5` alternated with `877c948` five times, on a 32-core machine without IFMA. The median p99 was 219 ms
against 696, which meets the target of half and **misses** that of 150 ms. No operation failed, and no view changed.

| | `ea7d5ce5` | `877c948` | Target |
|---|---|---|---|
| Idle chain of sales, ms per hop | 13; 11; 11; 11; 11 | 587; 580; 575; 580; 576 | 30: met |
| At 30,000/s: transfer p50, ms | 131; 135; 127; 129; 124 | 303; 270; 270; 270; 274 | |
| Transfer p99, ms | 221; 229; 213; 219; 209 | 729; 696; 696; 696; 696 | Half of `877c948`: met. 150: **missed** |
| Read p99, ms | 38; 38; 35; 36; 35 | 67; 45; 44; 44; 47 | |
| Longest schedule lag, s | 0.34; 0.31; 0.33; 0.28; 0.34 | 2.0; 1.9; 2.3; 1.9; 2.0 | |
| CPU per transfer, µs | 612; 616; 609; 613; 607 | 664; 617; 630; 615; 610 | |
| Written per transfer, KB | 9.6; 9.4; 9.5; 9.6; 9.8 | 9.4; 9.6; 9.7; 9.5; 9.5 | |
| Memory, GiB | 39.3; 39.9; 40.5; 39.5; 39.6 | 36.3; 35.8; 35.7; 36.0; 35.7 | 48: met |
| Issuance of the receipts, s | 35; 32; 31; 32; 33 | 55; 51; 51; 49; 48 | |
| Wait for the host's CPUs in the whole run, core-seconds | 7; 4; 2; 3; 2 | 45; 2; 2; 1; 1 | |

At `e810723`, 100,000 descendants were tainted in 542; 441; 346; 417; 410 ms on such a machine. With 8 ledgers on three shared cores, two of ten runs took over 2 s, up to 2.3.

**The fall from the 672 ms of `1ba643e3` is not all due to the code.** The two commits were not alternated, and the mean sync took 0.9 to 1 ms here, against 1.8 to 5.1 there. `877c948` had about the same p99 as in the two
least delayed pairs of that series, but its tail mostly waits for timers, so it says little about the disk. These runs do not separate [the pacing rule](pacing.md#one-rule) from the other changes.

Memory rose again: its median is 39.6 GiB, against 37.2 at `1ba643e3`, 33.6 at `e810723a` and 35.8 for `877c948` in this series. The cause was not isolated.

### Orders

This is the fourth run, which had the median p99. All 21,766 sampled orders were traced.

| Phase | Orders, % | p50 | p99 | Mean | Mean of slowest 1% | Limit | Idle p50 |
|---|---|---|---|---|---|---|---|
| client | 100 | 3.5 | 6.9 | 3.5 | 3.5 | 0 | 0.1 |
| source transit | 100 | 9.1 | 28 | 10 | 16 | 0.2 | 0.2 |
| source pool | 100 | 19 | 53 | 20 | 34 | 0 | 0 |
| source block | 100 | 11 | 24 | 11 | 13 | 0.6 | 2.1 |
| reserve hold | 55 | 0.4 | 2 | 0.3 | 0.6 | 0 | 0 |
| reserve transit | 55 | 22 | 56 | 13 | 41 | 0.1 | 0.1 |
| reserve pool | 55 | 0 | 14 | 0.2 | 0.1 | 0 | 0 |
| reserve block | 55 | 10 | 24 | 5.9 | 12 | 0.3 | 2.3 |
| destination hold | 100 | 0.4 | 2 | 0.5 | 0.5 | 0 | 0 |
| destination transit | 100 | 22 | 56 | 23 | 39 | 0.2 | 0.3 |
| destination pool | 100 | 0 | 16 | 0.5 | 0.3 | 0 | 0 |
| destination block | 100 | 11 | 25 | 11 | 14 | 0.6 | 2.3 |
| register hold | 93 | 0.4 | 2.1 | 0.4 | 0.6 | 0 | 0.1 |
| register transit | 93 | 18 | 54 | 18 | 44 | 0.2 | 0.1 |
| register pool | 93 | 0 | 16 | 0.5 | 0.2 | 0 | 0 |
| register block | 93 | 11 | 25 | 10 | 13 | 0.6 | 2 |
| outcome | 100 | 1.3 | 8.9 | 1.8 | 2.4 | 0.2 | 0.3 |
| **total** | 100 | **128** | **219** | **130** | **235** | **2.9** | **10** |

The limit is counted as in the first section. The mean is 45 times the limit, and the idle chain 3.4 times. The mean consists of:

| Part | ms | Slowest 1% | `1ba643e3` | `e810723a` | What it is |
|---|---|---|---|---|---|
| Transits and pools | 85 | 175 | 126 | 108 | The wait for each ledger's next block, about 22 ms, up to four times |
| Blocks | 38 | 52 | 109 | 62 | About 11 ms each, against 2 when idle |
| The client, the outcome and the holds | 7 | 8 | 11 | 9 | |

### Machine and replicas

| | Computing, % | Kernel, % | Disk wait, % | Idle, % | Stolen, % | Sending, % | Disk busy, % | Mean sync, ms | Written MiB/s | Sent MiB/s |
|---|---|---|---|---|---|---|---|---|---|---|
| First run | 48 | 14 | 7.1 | 31 | 0.1 | 4.6 | 86 | 0.9 | 303 | 199 |
| Second run | 49 | 14 | 6.2 | 31 | 0.1 | 3.9 | 85 | 1 | 296 | 197 |
| Third run | 49 | 14 | 5.8 | 31 | 0.1 | 3.8 | 85 | 1 | 303 | 199 |
| Fourth run | 49 | 14 | 6.2 | 31 | 0.1 | 3.9 | 86 | 1 | 303 | 199 |
| Its worst 2 s | 50 | 14 | 7.6 | 27 | 0.7 | 3.9 | 91 | 1.2 | 367 | 195 |
| Fifth run | 49 | 14 | 6.1 | 31 | 0 | 3.8 | 86 | 1 | 310 | 201 |

In the fourth run, the busiest leader computes for 51% of one thread's time, waits 19% for a core and 49% for input, and syncs for 3%. At the machine's 668 µs per transfer, 32 cores allow 48,000/s.

### The slowest 1%

They waited for others. Of their 105 ms above the mean, about 90 are in transits and pools, and 14 in blocks. They waited 34 to 44 ms for each of four blocks, which is close to a whole interval each time.
The three largest excesses were 16 to 29 ms in each run, and no ledger had more than 8 ms of one. In the five runs, 32, 17, 13, 15 and 21% of them fell into the same 2 s, in which the mean sync took at most 1.5 ms.
In three runs, those were the first 2 s of the load.

### What stands in the way

- **The wait for the next block** is two thirds of the mean. In the slowest 1% it is 175 ms, which alone exceeds the target. With the other phases unchanged, a p99 of 150 ms needs intervals about 40% shorter.
  The cores are 63% busy and the disk 86%, and [fixed intervals below 40 ms](block-cost.md#rules-version-4-what-a-shorter-interval-costs) had a higher p99, so blocks have to become cheaper first.
- **A sale still has eight syncs in sequence.** No run had a slow period of the disk, so this series does not show whether the tail still follows it as in the earlier ones.

## 200 ledgers across machines

This is the [run of 45 s](two-hundred-ledgers.md#runs) at `00a69c83`, which rose from 40,000 to 100,000/s. Four machines' recordings were not fetched, among them the busiest leader's, so only 15,685 of 49,835
sampled orders were traced. Holds and transits are summed, because that commit did not separate them correctly. The later run of 5 minutes, and both long runs at 300,000/s, have no phase report.

| Mean, ms | Hold, transit and pool | Block | Total, all orders | Total, slowest 1% |
|---|---|---|---|---|
| Client | | | 4 | 4 |
| Source | 52 | 33 | 85 | 108 |
| Reservation | 22 | 21 | 43 | 181 |
| Destination | 40 | 35 | 75 | 268 |
| Registration | 35 | 32 | 67 | 250 |
| Outcome | | | 15 | 48 |
| **Total** | 149 | 121 | **290** | **857** |

The traced orders had a p50 of 273 ms and a p99 of 703. The limit is 21 ms, counted as for 300,000/s above, so the mean is 14 times that, and half of it is the wait for the next block.
At 100,000/s, a machine with 25 replicas computed on 2.6 of its 8 cores, spent 2.1 in the kernel and 0.2 waiting for its disk, and lost up to 1.2 to the host. The slowest 1% mostly waited for ledger 3, which shared such machines.

## The final figures on one machine

`3c9305ce` alternated with `877c948` three times at full size, without IFMA. [performance.md](../docs/performance.md#the-peak-on-one-machine) has each run. The median p99 at the peak was 590 ms
against 803. That **misses** both 150 ms and half of the release's p99, and is 2.7 times the 219 ms of `ea7d5ce5` above. This is the second run, which had the median. The last column is from the third.

| Phase | Orders, % | p50 | p99 | Mean | Mean of slowest 1% | Limit | Idle p50 | Mean at 50,000/s |
|---|---|---|---|---|---|---|---|---|
| client | 100 | 3.5 | 7.5 | 3.6 | 3.7 | 0 | 0.1 | 5 |
| source transit | 100 | 11 | 72 | 16 | 28 | 0.2 | 0.2 | 16 |
| source pool | 100 | 19 | 77 | 22 | 26 | 0 | 0 | 37 |
| source block | 100 | 16 | 111 | 27 | 61 | 0.8 | 2.2 | 34 |
| reserve hold | 56 | 0.5 | 3.6 | 0.4 | 0.7 | 0 | 0 | 1 |
| reserve transit | 56 | 28 | 153 | 19 | 93 | 0.2 | 0.1 | 27 |
| reserve pool | 56 | 0.1 | 11 | 0.2 | 1.4 | 0 | 0 | 1 |
| reserve block | 56 | 17 | 118 | 17 | 75 | 0.4 | 2.4 | 22 |
| destination hold | 100 | 0.5 | 4.3 | 0.6 | 1.4 | 0 | 0 | 1 |
| destination transit | 100 | 27 | 140 | 33 | 98 | 0.3 | 0.3 | 43 |
| destination pool | 100 | 0.1 | 15 | 0.5 | 0.8 | 0 | 0 | 2 |
| destination block | 100 | 17 | 113 | 28 | 70 | 0.8 | 2.4 | 34 |
| register hold | 93 | 0.5 | 3.9 | 0.6 | 1.2 | 0 | 0.1 | 1 |
| register transit | 93 | 24 | 131 | 27 | 100 | 0.3 | 0.1 | 35 |
| register pool | 93 | 0.1 | 17 | 0.5 | 1.9 | 0 | 0 | 2 |
| register block | 93 | 17 | 111 | 26 | 71 | 0.7 | 2.1 | 31 |
| outcome | 100 | 1.9 | 51 | 4.6 | 15 | 0.2 | 0.3 | 7 |
| **total** | 100 | 185 | 587 | 225 | 647 | 3.9 | 11 | 299 |

The mean is 58 times the limit: 118 ms in transits and pools, 98 in blocks and 10 elsewhere. The slowest 1% had 349, 277 and 22. At 70,000/s, the client's phase alone was 334 ms of a mean of 903, because orders were shed and retried.

| | Computing, % | Kernel, % | Disk wait, % | Idle, % | Stolen, % | Disk busy, % | Mean sync, ms | Written MiB/s | Sent MiB/s |
|---|---|---|---|---|---|---|---|---|---|
| Peak, first run | 49 | 13 | 16 | 22 | 0.1 | 92 | 3.9 | 325 | 195 |
| Second run | 51 | 13 | 18 | 18 | 0.1 | 93 | 5.3 | 321 | 191 |
| Its worst 2 s | 51 | 14 | 32 | 2.2 | 0.1 | 100 | 11 | 324 | 181 |
| Third run | 51 | 13 | 17 | 19 | 0.1 | 93 | 5.3 | 316 | 191 |
| 50,000/s | 59 | 12 | 12 | 17 | 0 | 86 | 5.5 | 386 | 279 |
| 60,000/s | 62 | 10 | 12 | 16 | 0.5 | 83 | 7.9 | 379 | 319 |
| 70,000/s | 67 | 11 | 9.4 | 13 | 0.3 | 78 | 9.7 | 395 | 353 |

**The tail follows the disk.** In the worst 2 s of each peak run, a sync took 8 to 16 ms, and a sale has eight in sequence. Above the peak, the disk wrote 380 to 395 MiB/s at every rate, while over a fifth of the cores were idle or waited for it.

### A slower disk or a regression?

`7bd42bf7`, which differs from `3c9305ce` only in tests and documents, then alternated with `ea7d5ce5` on another instance, with 2 million receipts at 30,000/s for 15 s. The host took 3% of the first run's CPU time.

| | `7bd42bf7` | `ea7d5ce5` |
|---|---|---|
| p99, ms | 244; 238; 225 | 360; 229; 254 |
| CPU per transfer, µs | 621; 621; 601 | 659; 609; 615 |
| Mean sync, ms | 0.9; 1; 1 | 1.2; 0.9; 1 |

There is no regression at that size. **One at full size is not ruled out.** The peak runs added 3.1 KB of archive per transfer, against the release's 1.9, and wrote 7% more than `ea7d5ce5` had.
We suppose that they encoded what the issuance had [postponed](storage-at-saturation.md), which would add writes to a disk that is nearly saturated.
The release was hardly slower on this instance than in the earlier series (729 and 803 ms against 696), which also points to the code. The two commits were not alternated at full size.

### Commits of the other figures

The plot against CometBFT, the gateway's steady rate and the second run of the readers are from `7bd42bf7`, on that second instance. The other failures, the overload, the taint, the labels, the idle network and the
search against CometBFT are from `c2ea3af0`. Merged receipts were measured at `27f6c01`, and object storage at `ed24ee09`.

### The deferral was a regression

`06698368` alternated three times with `9ff75700`, which defers no encoding on a shared machine, at full size and 30,000/s.

| | With the deferral | Without |
|---|---|---|
| p50, ms | 166; 164; 184 | 143; 121; 128 |
| p99, ms | 565; 496; 532 | 573; 213; 389 |
| Mean sync, ms | 2.7; 3.8; 5.4 | 3.3; 1.1; 1.9 |
| Archive kept per transfer, KB | 2.8; 2.9; 2.9 | 2.6; 2.6; 2.6 |
| Memory, GiB | 36.2; 36.5; 36.5 | 38.5; 38.6; 39.5 |

The encoding of the issuance probably ran during the peak. The deferral had been measured only with 4 million receipts at 70,000/s, where it moved work past the end of the run.
It is now in `experiments/shared-deferral`. The 2 to 3 GiB that it freed are in use again.

## Across machines, at 400,000/s

This is `c2f5b42c` on 36 + 10 machines, with 50 million receipts for 60 s. All 380,281 sampled orders were traced. Their p50 was 264 ms and their p99 649.
The hosts' clocks differed by tens of milliseconds, which moves time between the transits and the outcome, so those are summed.

| Mean, ms | All orders | Slowest 1% |
|---|---|---|
| Client | 4 | 35 |
| Transits, holds and the outcome | 104 | 261 |
| Pools | 42 | 118 |
| Blocks of the source; reservation; destination; registration | 45; 27; 35; 28 | 85; 104; 66; 111 |
| **Total** | **284** | **782** |

| Machine | Computing, % | Kernel, % | Disk wait, % | Idle, % | Stolen, % | Disk busy, % | Mean sync, ms |
|---|---|---|---|---|---|---|---|
| The busiest leader's | 57 | 15 | 1.2 | 26 | 0.7 | 14 | 0.7 |
| One with seven replicas | 46 | 20 | 1.4 | 32 | 1.6 | 21 | 0.5 |
| The least idle one, in the worst 2 s | 25 | 14 | 1.9 | 9.6 | 50 | 50 | 5.2 |

A transfer cost 426 µs of all machines' CPU time, so their cores would allow 865,000/s. The busiest ledger allows about 450,000, which is within twice that limit.
The report's limit for the latency is not usable with those clocks. With a round trip of 1 ms and these syncs, four blocks and five transits need about 16 ms, so the mean is 18 times the limit, and mostly batching.
The slowest 1% waited for the busiest ledger: 144 ms of their excess were its blocks as an issuer, and a third of them fell into the 2 s in which one machine lost half of its CPU time.
What stands in the way is that ledger's execute stage, of which no two blocks overlap.

## How the report is measured

| Question | Choice | Rejected, and why |
|---|---|---|
| What is a phase? | Leaders record the order ID and the sender's block of each sampled input, and the report follows them back from the outcome. | A timestamp in each ledger rule would not survive the next protocol, and would put a clock into execution. |
| Which orders? | One in 64, by the last byte of the ID. `--sample-all` varies the deadline until the ID is sampled. | A rate that the recorder sets would let an unauthenticated request change a replica. A flag in the order would change signed formats. |
| What is disclosed? | A truncated hash of the ID, and only with `profiling` | Records on `/metrics` would show every production ledger's trade routes and times. |
| What is a link's limit? | Its fastest transit, or that of a detour, which may pass through a load generator | Each link's own fastest transit was 5 ms on loopback in a run with 141 samples, because all had waited for a block. |
| Why were orders slow? | The excess by phase, each with its worst ledger | The first version ranked pairs of phase and ledger. It showed three outcomes of about 30 ms, and missed the holds. |

None of the rejected options in the first three rows was built.

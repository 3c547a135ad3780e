# What limits the highest rate on one machine

## Problem

Without root, 32 cores saved about 85,000/s however much was offered, with 6 or 7 of them idle. The aim was 110,000/s at 220 µs and p99 1 s. **It was missed.**
The [profile](block-cost.md#profile) is flat, so we looked at block counts and scheduling first.

All runs are by an unprivileged user on 32 virtual cores **without IFMA**, with 40 ledgers and 2 million receipts.

## A wrong measurement

The first series offered 110,000/s, and showed no gain from priorities or from pinning. It had measured the load generator: 2 million
receipts have a hot set of 40,000, and at a latency of 0.5 s those carry at most 80,000 transfers per second. The later runs used a generator
patched to make 20% of the receipts hot, which is the hot set of 20 million. Their tables are still a tenth of the full size.

## Options

One run of 15 s each. Saved/s is the mean of seconds 5 to 14. Steal and busy time are in cores.

| Offered/s | Design | Saved/s | µs | Busy | Steal |
|---|---|---|---|---|---|
| 95,000 | Before | 77,000 | 345 | 25.2 | 0.0 |
| 95,000 | The interval's limit rises from 42% idle time, not 30% (first run on a new machine) | 68,000 | 401 | 24.9 | 0.6 |
| 95,000 | Also 64 times the overhead, not 16 | 84,000 | 328 | 25.6 | 0.0 |
| 110,000 | The same | 64,000 | 352 | 22.4 | 3.2 |
| 110,000 | Also a session for each busy replica only | 70,000 | 331 | 23.4 | 2.6 |
| 110,000 | Instead a session for every replica, with a nice value that follows its load | 96,000 | 321 | 27.4 | 0.1 |

The old rule defeats itself: a longer interval makes the payload larger, and so the estimate of the overhead smaller. With sessions for
only the busy replicas, the load generator shares one session's weight with 125 others, and reads took 5.7 s.

## Decision

We kept the factor of 64, from 32% idle time, and a session for every replica. The longer interval and a commit together take at most
200 ms, so the busiest ledgers, whose commits are longest, wait least. Both apply only to a devnet. Sessions need 16 cores, because an idle
replica's session weighs 36 against the 1,024 of a compiler's, and Linux divides that weight among the cores. `experiments/saturation` has the other designs.

Two costs that the profile put at 1.4 and 0.9 µs were removed, and not timed alone: every follower read `/proc/stat` twice a second for the
query budget, and every block read each channel's oldest batch.

Not built, on the profile's figures: three signature checks instead of four at an issuer (under 3 µs, and a verdict in the block), a larger
cache of key tables (1 µs for 12 MiB per replica), and flat tables in the auditor (at most 3 µs). An issuer that is the source already verifies once.

## Runs of 30 s

Alternating, without steal, with the threshold at 40%. The last column is the time until a second's p99 first exceeded 1 s, to within 2 s.

| Offered/s | Version | Saved/s, with the drain | p99, ms | µs | Held for |
|---|---|---|---|---|---|
| 30,000, two runs of 10 s | Before | 29,844; 29,798 | 193; 186 | 589; 526 | |
| | After | 29,911; 29,825 | 190; 190 | 545; 538 | |
| 85,000 | Before | 61,759 | 17,564 | 393 | 6 s |
| | After | 67,938 | 8,126 | 334 | 24 s |
| 78,000 | Before | 50,328 | 23,069 | 422 | 12 s |
| | After | 52,071 | 21,234 | 393 | 12 s |
| 71,000 | Before | 68,875 | 1,753 | 350 | 14 s, and it recovered |
| | After | 59,692 | 8,126 | 357 | 22 s |

**None of the high rates held for 30 s, and one pair favors each version.** Five of the six runs fell to 40,000/s or less with cores idle,
so a second limit appears that the short runs missed. We did not find it. It came no earlier at the highest rate than at the lowest, which
suggests the disk, but disk latency was not recorded. Compaction starts in the same period. Tombstones in cold files are an unlikely cause: on 8 cores with
3 ledgers at 20,000/s, their lookups were about 12% of execution.

With compaction, a 60 s run at the peak had about 38% idle time and fewer context switches than before, so the threshold of 40% probably
lengthened its intervals. We lowered it to 32%, and did not repeat these runs.

## At full size, the short runs' gains were gone

The first alternating series with 20 million receipts and all history kept ran at commit `14f8d88`. It shows no gain
over `b3ceb6e` in rate or CPU time, and a worse tail at the peak in two of three pairs. Every earlier gain was measured in runs of 10 to 15 s with a tenth of
the receipts, before the first compaction. Compaction then costs 55 to 70 µs, which is about what the shorter messages had saved.

| At 30,000 transfers/s for 60 s | `14f8d88` | Release | Target |
|---|---|---|---|
| Transfer p99, ms | 2,916; 713; 414 | 303; 328; 786 | 200: **missed** |
| Read p99, ms | 770; 233; 111 | 77; 84; 188 | 50: **missed** |
| Merge p99, ms | 3,015; 705; 430 | 283; 295; 803 | 1,000: **missed** once |
| CPU per transfer, µs | 641; 632; 630 | 620; 588; 586 | 0.65 times the release: **missed** |
| Written per transfer, KB | 10.8; 11.1; 10.8 | 17.4; 17.7; 17.4 | 10: **missed** |
| History and its index per transfer, KB | 2.2; 2.4; 2.3 | 7.3; 7.3; 7.3 | 2: **missed** |
| Memory, GiB | 36.6; 35.5; 35.7 | 31.1; 31.0; 32.1 | 48: met |

The host took 1.9 cores from the first run of `14f8d88`. In all three, the timed minute also compacts the log of the 20 million issuances,
which adds an unmeasured amount to each figure. Snapshot files grew by another 1.5 KB per transfer, of which only tombstones are permanent.

**No rate above the peak held p99 <= 1 s for two minutes at full size**, so the target of 100,000/s was missed. Each row is one run, and
the release's were shorter because of the disk's size.

| Version | Offered/s | Seconds | Saved/s | p99, ms | CPU per transfer, µs |
|---|---|---|---|---|---|
| `14f8d88` | 60,000 | 120 | 51,297 | 28,312 | 422 |
| `14f8d88` | 47,000 | 120 | 47,099 | 3,015 | 464 |
| `14f8d88` | 43,000 | 120 | 43,533 | 1,655 | 499 |
| Release | 48,000 | 55 | 46,364 | 6,095 | 454 |
| Release | 42,000 | 68 | 42,106 | 983 | 502 |
| Release | 42,000 | 68 | 42,450 | 532 | 512 |

Two things were unexplained. p99 grows within a run, from 217 to 1,999 ms at 43,000/s, while only 22 of 32 cores are in use. And five of six
scenarios had 1 to 9 view changes without an injected fault, where the release had none. Candidates, none of them tested:

- The disk. It was seen to fall to 430 MiB/s ([disk-congestion.md](disk-congestion.md)), 43,000/s writes 440 MB/s, and compaction reads the log again
  and does not pause for a congested disk. Record `/sys/block/*/stat`, and repeat one run on tmpfs.
- Lookups in cold files on the serial thread, and their merges, which both grow with the run.
- The leader monitor, which may take such a stall for a silent leader. The counters of its two suspicions would show it.

## The second full-size series

[The release's performance page](figures-of-877c948.md#cost) has the results of `59dda68` and, marked "later", of `fa0a683`. We expected 65,000/s to hold for 120 s.
It failed, and 60,000/s passed only twice in three runs.
Each cell below covers five rows of `measure -timeline`, about 10 s: the worst row's p99 and, in parentheses, the mean time of a disk write, both in ms.

| Offered/s | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 70,000 | 606 (0) | 639 (0) | 606 (0) | 1,294 (5) | 1,884 (0) | 606 (0) | 926 (7) | 2,556 (1) | 623 (0) | 868 (5) | 2,081 (3) |
| 60,000 | 393 (0) | 356 (0) | 426 (0) | 422 (0) | 446 (0) | 795 (2) | 745 (1) | 414 (0) | 418 (0) | 1,032 (6) | 492 (0) |
| 70,000 | 541 (0) | 565 (1) | 532 (0) | 614 (1) | 1,933 (9) | 1,163 (0) | 827 (2) | 2,163 (7) | 3,211 (1) | 614 (0) | 844 (7) |
| Later, 60,000 | 967 (8) | 1,671 (12) | 5,702 (1) | 487 (0) | 401 (0) | 1,524 (7) | 1,819 (0) | 418 (0) | 492 (0) | 532 (1) | 541 (0) |
| Later, 60,000 | 893 (9) | 1,229 (9) | 1,065 (1) | 426 (0) | 414 (1) | 1,130 (8) | 573 (0) | 430 (0) | 582 (1) | 1,278 (4) | 442 (0) |
| Later, 65,000 | 1,040 (9) | 999 (11) | 2,982 (17) | 9,699 (3) | 2,327 (0) | 770 (5) | 1,622 (11) | 1,360 (1) | 524 (0) | 504 (1) | 983 (3) |
| Release, 43,000 | 672 (1) | 459 (1) | 598 (4) | 1,769 (5) | 291 (1) | 549 (4) | 1,573 (8) | 4,391 (11) | 623 (4) | 852 (7) | 1,835 (6) |
| Release, 38,000 | 252 (1) | 295 (2) | 475 (4) | 422 (1) | 252 (1) | 324 (3) | 647 (4) | 270 (1) | 299 (3) | 795 (6) | 1,016 (3) |
| Release, 43,000 | 442 (2) | 762 (3) | 238 (1) | 418 (4) | 737 (5) | 520 (2) | 541 (5) | 1,540 (15) | 1,638 (6) | 479 (3) | 557 (7) |

At 70,000/s, slow writes recur about every 30 s. Only 5 of the 20 rows with a p99 over 1 s had writes over 4 ms themselves. The others probably hold the
delayed orders and the 1.2 million retries of each run. We did not determine whether the host or the replicas' own checkpoints start these periods.

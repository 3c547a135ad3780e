# Why the auditors fell behind at 300,000 transfers/s

## Problem

In [the 10 minutes on cluster L](cluster-rate.md#after-the-work-on-cost), one auditor fell 156 s behind and skipped pruned blocks, and the other ended 34 s behind.

**Our first guess was the CPU time, and it was wrong.** The auditors used 1.1 and 1.4 cores, on machines that were 30 and 37% idle. The logs, the profiles and the code show a state that a feed could enter but not leave:

1. The busiest ledger produced several pages of 1 MiB per poll. After a page that did not gain on it, the feed slept, or changed replicas.
2. A replica cached observations only for 5 s after a query, and only 128 blocks, which is about 7 s there. So the new replica read its archive.
3. That read prepared each block as for execution, and spent 57% of its time on signatures that no observation depends on. All four replicas of the second busiest ledger used 0.22 to 0.27 cores for it.
4. The query budget is a tenth of a core on a busy machine. The busiest ledger's 48 MB/s of blocks and their observations are charged about that much, so a feed in the archive never gained.

The first auditor entered that state in its first seconds. The second had a lag of about 1 s for nine minutes, and entered it 600 s after its start, which is when its checkpoint pauses all feeds.

## Options

| Option | Result |
|---|---|
| A larger budget for auditors | Not built. It takes CPU time from a ledger that has none to spare. |
| Replicas push a stream | Not built. A page of 4 MiB per round trip of 4 ms is far above the need, and a stream needs the same cache after a pause. |
| Store the observations | Not built. They would add about 90 bytes per transfer to each of four replicas' writes. |
| **Every replica keeps 20 s, up to 128 MiB, and serves them as small work** | Chosen. Filling the cache took 0.1 to 0.3% of a replica's CPU time on the cluster. It holds about 7 KB per transfer/s in the whole network. |
| **A feed that is further behind skips to the cache, and a backfill reads the gap** | Chosen. New blocks are checked at once, and the gap is finite at any archive speed. `lag_seconds` counts until the gap is read. |

A feed also no longer sleeps after a full page, and archive reads check no signatures. Feeds, backfills and scans omit the leader, except in a retry.

Both auditors had also started together, and so saved their checkpoints in the same second. Their machines had two replicas of the same seven ledgers, and one of those that we looked at fell from 33 to
about 17 blocks a second for 2 s. Auditors now stagger their checkpoints, and a large file is synced every 8 MiB. The gain of that was not measured.

## The tables

A lookup in a Go map has three dependent cache misses, which a loop of lookups overlapped only partly. A table with linear probing can prefetch an entry directly.
`BenchmarkTransfers -benchtime 50x -cpu 1`, alternately, on a machine with a load average of 50 to 85 and without huge pages:

| | ns per transfer | Bytes per receipt | Checkpoint of 2 million receipts: encoding; loading, ms |
|---|---|---|---|
| Go maps | 1,653; 1,571 | 167; 178 | 148; 2,317 |
| Linear probing | 932; 835 | 148; 146 | 104; 1,835 |

A third of the rest is the prefetches, and a seventh SipHash. The limit is about 300 ns: three cache misses that overlap, and four hashes. On the cluster a whole auditor took 3.6 µs per transfer with the
Go maps, of which these tables are about half, by a local profile. That extrapolates to 1.8 cores at 500,000/s before this change. The tables stop growing at `--max-receipts`, and a full one reuses its memory.

## Measured

The 10 minutes at 300,000/s were repeated once, on other machines with the same placement. The replicas had other changes too.

| Of the two auditors | Before | After |
|---|---|---|
| Largest lag, s | 156; 34 | 4.4; 5.3 |
| Lag of the latest feed, p50 and p99, s | | 0.8 and 2.4; 0.8 and 2.7 |
| Observations checked, millions | 496; 548 | 553; 553 |
| CPU time until the tenth minute, s | 657; 578 | 313; 310 |
| Memory then, GiB | 4.1; 3.7 | 3.0; 3.1 |

The checkpoints caused lags of 3.9 and 5.3 s. The profiles of three busy replicas show no archive read for an auditor. The CPU time extrapolates to about 0.9 cores at 500,000/s, which was not run. Nor was a whole hour.

**We could not reproduce the stall on 8 cores.** The ledgers there are too small, and a machine with idle time has five times the budget. With two ledgers at 44,000 to 50,000 transfers/s, an auditor that was paused for 35 s
was current again after 8 to 12 s, both before and after the change to the feeds, in one run each. It then took 0.85 µs per observation of the real workload, with the Go maps.
`TestFeedCatchesUpAlthoughArchivesAreSlowerThanLedger` models archives at half the ledger's rate.

Decoys still delay a mark by a second each. Concurrent investigations would only raise the number of decoys that a liar needs, and would load every archive.

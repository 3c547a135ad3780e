# Figures of release 877c948

These were sections of that release's performance page. In its protocol, a sale did not wait for its issuers' registration.
[docs/performance.md](../docs/performance.md) has the current figures.

Figures are for the [standard workload](../docs/benchmarking.md) on 40 ledgers of 4 replicas on one machine. An unprivileged user ran them, with
`require_confirmed`, TLS, disk syncs, all signature checks and a [devnet's settings](../docs/devnet.md#settings). CPU time covers replicas, auditors
and the load generator. Semicolons separate runs, and "release" is commit `b3ceb6e` under the same policy. No finished run had a failed operation.

Machine A has 32 vCPUs of AMD EPYC with AVX-512 IFMA and 64 GiB. Machine B has 32 without IFMA, which makes signature checks slower, and 128 GiB.
Both are virtual machines on shared hosts, whose other load moves results by a fifth or more.

## Cost

Commit `59dda68` alternated with the release on B, with 20 million receipts and all history kept. Each run is a new network that serves
the peak and then a higher rate, with seeds 1 to 3.

```sh
go build -o bin/ ./cmd/... ./tools/measure
bin/measure -receipts 20000000 -seed 1 -timeline timeline.csv steady:rate=30000,seconds=45 steady:rate=60000,seconds=120
```

### The peak

| At 30,000 transfers/s for 45 s | This version | Release | Target |
|---|---|---|---|
| Transfer p99, ms | 262; 219; 242 | 549; 1,016; 2,392 | 200: **missed** |
| Read p99, ms | 71; 59; 59 | 154; 270; 639 | 50: **missed** |
| Merge p99, ms | 248; 193; 246 | 541; 1,032; 2,294 | 1,000: met |
| CPU per transfer, µs | 547; 516; 525 | 666; 618; 590 | 0.65 times the release: **missed**, at 0.82 to 0.89 |
| Written per transfer, KB | 8.9; 8.7; 8.6 | 16.4; 18.0; 19.3 | 10: met |
| History and its index per transfer, KB | 2.3; 2.1; 2.2 | 7.2; 7.2; 7.1 | 2: **missed** |
| Memory, GiB | 35.7; 35.5; 35.8 | 30.9; 31.2; 31.4 | 48: met |

The host took 1.7 cores from the release's first run. The release's latency follows the disk: in an earlier series its p99 was 303 to 786 ms.

This version's slowest seconds are among the first 30, in which it also compacts the log of the 20 million issuances. In seconds 30 to 40, p99 was
at most 180 ms in every run. In profiles of smaller runs, about half of the CPU time is a [fixed cost per block and delivery](block-cost.md#profile).
[Signature checks](partial-checks.md) take about 80 µs, [compaction and compression](log-bytes.md) 58, and the
[load generator](client-cost.md) 55. The history includes an estimated 0.2 KB of owner signatures in exports, without which the release
could not verify evidence.

### The highest rate

A rate passes if p99 is at most 1 s over 120 s and no backlog grows. Each row is one run.
Rows marked "later" are from another instance of B at commit `fa0a683`, without the release, and start directly after the issuances.

| Version | Offered/s | Saved/s | p99, ms | In the first; last 20 s | Largest schedule lag, s | CPU per transfer, µs | Result |
|---|---|---|---|---|---|---|---|
| This | 70,000 | 70,603 | 1,212 | 582; 1,376 | 4.1 | 340 | failed |
| This | 60,000 | 60,631 | 713 | 369; 877 | 2.4 | 356 | passed |
| This | 70,000 | 70,098 | 1,327 | 520; 770 | 4.9 | 333 | failed |
| This, later | 60,000 | 60,615 | 2,032 | 1,130; 512 | 8.4 | 369 | failed |
| This, later | 60,000 | 60,670 | 950 | 868; 942 | 2.8 | 361 | passed |
| This, later | 65,000 | 65,641 | 3,211 | 901; 811 | 15.3 | 345 | failed |
| Release | 43,000 | 43,351 | 2,490 | 524; 1,556 | 8.9 | 512 | failed |
| Release | 38,000 | 38,478 | 647 | 260; 868 | 1.9 | 551 | passed |
| Release | 43,000 | 42,789 | 1,098 | 639; 1,081 | 3.3 | 496 | failed |

**60,000/s passed in two of three runs.** That is 1.6 times the release's only passing rate. No higher rate passed, and no lower one was tried.
The targets of 100,000/s and twice the release are **missed**. CPU time at 60,000/s is 0.65 to 0.67 times the release's at 38,000/s, and 0.72 times that at
43,000/s, so the target of 0.65 is **missed**. These runs took 46 to 54 GiB of memory, and the release's 38 to 41. No run had a view change.

At 70,000/s, 5 to 9 cores are idle. The network writes 470 MiB/s, and B's disk falls to 300 to 400 MiB/s for seconds at a time. Latency rises during
or after such periods, and replicas then shed orders, which the SDK retries. [The journal](saturation.md#the-second-full-size-series) has the timelines.

### Without `require_confirmed`

With `-devnet-flags --require-confirmed=false`, every ledger is a [fast destination](../docs/policies.md). These runs of commit `9872a4d` alternated with the
later rows above. The default's column repeats the first table, so it is from a different instance of B.

| At 30,000 transfers/s for 45 s | `fast` | Default |
|---|---|---|
| Transfer p50, ms | 89; 82; 89 | 113; 117; 111 |
| Transfer p99, ms | 287; 133; 231 | 262; 219; 242 |
| The worst 2 s in seconds 30 to 40: p99, ms | 130; 130; 130 | 180; 178; 180 |
| Read p99, ms | 95; 34; 77 | 71; 59; 59 |
| CPU per transfer, µs | 572; 521; 527 | 547; 516; 525 |
| Written per transfer, KB | 9.3; 8.8; 9.2 | 8.9; 8.7; 8.6 |

A higher rate followed for only 40 s. At 80,000/s, p99 was 680; 3,899 ms, at 330; 326 µs. At 90,000/s it was 11,141 ms, and 75,351/s were saved.
Both failures came with slow disk writes. `fast` thus shortens the median by about 25 ms, and saves no CPU time.

### Against CometBFT

[The peer benchmark](peer-benchmark.md) ran on B at commit `5b756df`. Its trials last 10 s with 2 million receipts, so they
end before most compaction and checkpoints, and their rates cannot be sustained at full size.

```sh
cd bench && go run . --ledgers 40 --receipts 2000000 --seconds 10 --start-rates cometbft=42000,tessera=88000
```

| Run | CometBFT, highest pass/s | Tessera, highest pass/s | Ratio |
|---|---|---|---|
| 1 | 42,000, at the second attempt | 88,000, at the second attempt | 2.1 |
| 2 | 42,000; 45,990 failed | 96,360 | 2.3 |
| 3 | 42,000; 45,990 failed | 105,032, at the second attempt | 2.5 |

The target of 3 is **missed**. Each run had two trials per system and continued the previous run's search, which did not reach a rate that Tessera
always fails. The release ran between them and passed every rate that it was offered, up to 78,350/s.

## Failures and heavy clients

These runs are at 30,000/s with 2 million receipts, and the faults hit the busiest leader for 3 to 6 s. The normal p99 was 178 to 225 ms in both versions.
Figures marked B are from that machine. The others, and all of the release's, are from A with `--retention-size 32MiB`, and those of this version
predate its latest changes to the leader monitor. Only the rows for baskets and disk space alternated the versions.

```sh
bin/measure -receipts 2000000 -rate 30000 -seconds 15 -may-fill-disk \
  {pause,partition}-leader:seconds=12 slow-{disk,link,cpu}-leader:fault-seconds=6 \
  readers:feeds=0,scans=0,key-queries=0 readers:seconds=18,fault-seconds=10 short-disk:seconds=21
```

| Case | This version | Release | Target |
|---|---|---|---|
| Paused: worst second's p99, ms | 909; 2,359; 844 (B) | 1,556; 2,097; 1,982 | 1,000: **missed** once |
| Cut off: the same | 737; 598; 639 | 1,884; 1,589; 1,393 | 1,000: met |
| 400 ms syncs: p99 after 3 s, ms | 565; 352; 2,228 (B) | 2,654; 2,884; 209 | 1.5 times normal: **missed** |
| 200 ms link: the same | 188; 188; 199 | 2,916; 3,113; 2,949 | met |
| A tenth of the CPU: the same | 186; 182; 188 | 2,523; 2,753; 3,047 | met |
| 69 maximum baskets: p99, ms | 236; 199; 207 | 623; 614; 573 | met |
| Also 10,000 feeds, scans and key queries | 270; 303; 299 (B) | 6,554; 8,389; 7,799 | 1.5 times normal: **missed**, at 1.5 to 1.6 |
| 256 MiB of free disk: replica exits | 0; 0; 0 | 18; 88; 0 | |

On B, the pauses and slow syncs alternated on one ledger, about 15 s apart, while the host took 0.9 cores; the normal p99 before the first was 598 ms.
Each replaced the leader once. As the first fault of a network, a pause had 745; 754; 770 ms.

The readers cost most in the two seconds in which all feeds subscribe. About a tenth of their baskets and key queries were shed. Their first run has no
ratio, because its normal p99 was 438 ms. While the disk is short, this version sheds all new orders.

For overload, three times an assumed capacity was offered for 60 s on B, with all history kept: to 40 ledgers on 32 cores, and to 4 ledgers on one core.
The one-core runs were concurrent. They and the first three on 32 cores predate two small changes to the SDK's shedding. No operation failed.

```sh
bin/measure -receipts 500000 -rate 30000 overload:capacity=60000,seconds=60,normal-seconds=6
bin/measure -devnet-cpus 4 -ledgers 4 -receipts 100000 -rate 100 overload:capacity=4500,seconds=60,normal-seconds=5
```

| | 32 cores, 180,000/s offered | One core, 13,500/s offered | Target |
|---|---|---|---|
| Saved/s | 63,719; 74,439; 73,908; 72,983; 78,980 | 5,457; 5,511; 5,544 | 54,000 and 4,050: met |
| p99 of admitted orders, s | 2.85; 3.41; 3.74; 3.34; 3.24 | 1.29; 1.41; 1.54 | 2: **missed** on 32 cores |
| Another client's read p99, ms | 508; 422; 487; 451; 565 | 344; 418; 451 | |
| Seconds until its p99 is normal | 4.3; 11.8; 10.6; 8.0; 1.8 | 2.0; 1.6; 2.4 | 5: **missed** on 32 cores |
| View changes | 0; 0; 2; 0; 0 | 0; 0; 0 | |

On 32 cores, the client at 30,000/s shared the shedding with the three added ones, and saved 11,000 to 16,000/s. Checkpoints and compaction kept up:
the log of all replicas leveled off at 8 GiB.

The release cannot drop orders. Its one run on 32 cores had up to 446,000 unfinished operations, finished about 45,000 operations/s with reads included,
and needed about 50 s after the burst to drain. On one core of A it saved 5,016 and 5,092/s with a p99 of 28 s, and needed 29 s.

## Age

One replica's storage with 300 million consumed IDs takes 1.67 bytes of memory and 29 bytes of disk per ID, and opens in 0.59 s. That is one run
of `go run ./tools/statebench` on a loaded 8-core machine, with the smaller registry entries of earlier rules; [the journal](checkpoints.md) has its flags and the lookup times.

A network of 10 ledgers on one 8-core machine ran at 8,000/s before and after its busiest ledger consumed 30 million IDs. Commit `c43d681`
alternated with the release.

```sh
bin/measure -devnet-flags '--retention-size 32MiB' -ledgers 10 -receipts 2000000 -rate 8000 -seconds 45 \
  steady kill-leader age steady kill-leader
```

| | This version, new | Aged | Release, new | Aged |
|---|---|---|---|---|
| Transfer p99, ms | 328; 152; 160 | 162; 176; 182 | 158; 154; 162 | 248; 332; 274 |
| CPU per transfer, µs | 484; 426; 499 | 453; 464; 556 | 508; 539; 482 | 579; 651; 611 |
| Written per transfer, KB | 7.0; 8.1; 7.3 | 6.7; 6.7; 6.8 | 10.3; 10.7; 10.3 | 23.0; 20.0; 23.1 |
| Restart of the killed leader, s | 1.8; 1.7; 1.9 | 1.5; 1.7; 2.4 | 4.3; 2.1; 3.8 | 15.5; 19.1; 15.2 |
| Replica memory in that run, MiB | 393; 389; 379 | 540; 546; 573 | 360; 338; 349 | 1,400; 1,443; 1,382 |

The restart and the written bytes meet their targets. The limit of 10% is **missed** twice for p99 (16% and 14%) and once for CPU time (11%).
Resident memory grows by 5 to 7 bytes per ID, against the release's 36 to 39, so the target of 2 is **missed** for a whole process.

## A long run

This run on several machines had 20 million receipts and all history kept. Each load host replays
its own trace, and latencies are the worst host's. [The journal](several-machines.md) has every run.

### One hour

Twenty replica machines of 4 or 6 cores ran the peak for one hour, once, at commit `c43d681`. They saved 109,619,548 transfers without a failure, a retry
or a challenge, at p99 332 ms. The first minute's orders and endorsements were served unchanged in the last minute.

| | First ten minutes | Last ten minutes |
|---|---|---|
| Median of each second's p99, ms | 375 | 231 |
| Replicas' CPU per transfer, µs | 585 | 620 |
| Written per transfer, KB | 9.4 | 9.9 |
| Replicas' memory, GiB | 42.8 | 44.9 |
| One auditor's memory, GiB | 2.0 | 5.5 |

Latency, CPU time and written bytes meet the limit of 10% growth. History and its index took 2.24 KB per transfer, issuances included, so the target of
2 KB is **missed**. With ten times the archive, the median `history` command took 357 instead of 531 ms, and `order status` 213 instead of 222 ms.

The busiest leader was killed in minute 52, and no second of the next 20 had p99 above 262 ms. It voted 10.3 s after its restart, which **misses** the target of 10 s.
Another replica of that ledger then lost its disk, and voted after 34 s. It copied history at about 9 MB/s, and had a third of its 10 GB when the run ended.

## Not measured with this version

Other taint delays, label sizes and command times are among the [release's figures](figures-of-b3ceb6e.md).

# Figures of release b3ceb6e

This was the performance page of that release. [docs/performance.md](../docs/performance.md) has the current figures.

Figures are for the [standard workload](../docs/benchmarking.md) on 40 ledgers of 4 replicas, with TLS, disk syncs and all signature checks.
Timer slack, `shared_machine` and `GODEBUG=asyncpreemptoff=1` are on: they are devnet defaults, and off for a standalone replica. The runs
were made as root, which lets a busy replica raise its priority; without that permission the highest rate is lower. Semicolons separate
runs. No listed run had a failed operation. CPU covers replicas, auditors and the load generator.

Unless stated, the devnet has `--require-confirmed=false`, and the code is that of commit `03dd559`. Later commits only move functions between its files.

| Machine | Hardware |
|---|---|
| A | 32 vCPUs of AMD EPYC with AVX-512 IFMA, 64 GiB |
| B | 32 vCPUs of AMD EPYC without IFMA, which makes signature checks slower, 128 GiB |
| C | With IFMA: 4 replica machines of 6 vCPUs, 8 of 4 vCPUs, and 3 client machines of 4 vCPUs |

All are virtual machines on shared hosts, and **the host's other load moves the highest rate by a fifth or more**. So A appears twice:
a quiet host took 0.1 to 2.1 cores as steal time, and a busy one 2.0 to 7.4.

## Targets

| Target | Measured | Machine, receipts | Command | Result |
|---|---|---|---|---|
| Peak, 30,000/s for 2 minutes with snapshots: p99 <= 250 ms, and always <= 1 s | 158; 176; 158 ms | Quiet A, 20 M | 1 | met |
| | 233; 236; 852 ms | Busy A, 20 M | 1 | 250 ms **missed** once |
| | 332; 541; 193 ms | B, 20 M | 1 | 250 ms **missed** twice |
| Peak: memory <= 48 GiB, disk <= 28 GiB | at most 32.5 and 16.7 GiB | The same nine runs | 1 | met |
| Merge at peak: p99 <= 1 s | Quiet A: 176; 203; 178 ms. Busy A: 266; 274; 991. B: 393; 688; 219 | 20 M | 1 | met |
| Read at peak: p99 <= 50 ms | Quiet A: 48; 60; 48 ms. Busy A: 96; 94; 365. B: 123; 176; 69 | 20 M | 1 | **missed** in seven runs |
| Highest rate at p99 <= 1 s: 100,000/s, 320 µs | 100,000/s offered for 30 s: p99 655; 836; 487 ms, at 247; 251; 254 µs. With the final drain, 100,404; 99,345; 99,793/s | Quiet A, 20 M | 2 | met |
| | A growing backlog: 87,029; 77,553; 85,334/s at 281; 303; 289 µs | Busy A, 20 M | 2 | CPU met, rate **missed** |
| 5 times CometBFT's rate at 4 ledgers | 87,717; 96,050; 96,050/s against 54,794; 59,999; 59,999: ratio 1.60 each time | B, 1 M | 3 | **missed** |
| The same at 40 ledgers | 76,650; 48,252; 88,857/s against 19,178; 45,330; 45,330. Only the last ratio, 1.96, is undisturbed: one slow trial ended the peer's first search, and the second run had 3 cores of steal | B, 1 M | 3 | **missed** |
| Three sites, 30,000/s for 10 minutes: p99 <= 1 s | Worst site: 446 ms in one run, and 520; 541; 582 ms with the second release | C, 20 M | 4 | met |
| Power loss of all replicas at 30,000/s, with `buffered_io`, loses nothing | Three cuts in one run: every receipt had its expected final state, no ledger sent a dispute, and the backlog was gone after 21; 20; 14 s | C, 20 M | 4 | met |
| | One cut with a recorded history: `tessera check` found no violation in 634,691 saved orders | C, 1 M | 4 | met |
| Hop 500 against hop 5: CPU and label bytes within 10% | 268; 266; 281 µs against 282; 280; 266. Labels of 14.9 bytes against 10.8, because the bitmap of removed ledgers spans 40 ledgers instead of 8 | B | 5 | CPU met, bytes **missed** |
| 40-ledger label without endorsement: CPU within 25%, <= 512 bytes | 290; 292; 308 µs against 273; 262; 259. At most 214 bytes | B | 6 | met |
| Leader killed at peak: stall <= 2 s, backlog gone in 10 s, other p99 <= 1 s | Stall 55; 52; 52 ms. Its worst second's p99 219; 186; 219 ms. Others 141; 145; 145 ms | Quiet A, 20 M | 7 | met |
| That replica, with 5 million receipts, restarts in 10 s | 5.9; 3.5; 6.8 s under load. One run on the busy host took 10.5 s | A, 20 M | 7 | met on the quiet host |
| Ledger down for 5 s: unrelated p99 <= 1 s, orders resolve in 10 s | 166; 166; 164 ms. Its own p99 is below 1 s within 4 s of the restart | Quiet A, 20 M | 8 | met |
| Taint of 100,000 receipts in 2 s | Header fork 604; 235; 964 ms. Fork with a double spend 462; 398; 489. Double spend in one chain 487; 287; 197, and by an issuer 210; 212; 236 | B | 9 | met |
| The same in 5 s with lying replicas | 945; 450; 711 ms | B | 9 | met |
| A ledger shows the taint within 5 s of its return | Partition 251; 504; 383 ms. Restart 417; 287; 398 ms | B | 9 | met |
| Receipts that passed through the liar and were endorsed: no taint, p99 <= 1 s | No false taint in those 21 runs, and p99 at most 180 ms | B | 9 | met |
| A replica with 5 million receipts rebuilds from an empty disk under load in 60 s | 7.7; 14.9; 8.5 s | B, 20 M | 10 | met |
| 160 idle replicas: <= 1 core | 0.11 core in each of three consecutive 5 s windows | B, none | 11 | met |

The journal has the profile behind each miss: [the highest rate and label bytes](speed.md),
[the ratio to CometBFT](peer-benchmark.md), and [reads and the tail at the peak](disk-congestion.md).

## Commands

```sh
go build -o bin/ ./cmd/... ./tools/measure ./tools/hops
run_full() { bin/measure -receipts 20000000 -rate 30000 -devnet-flags '--retention-size 32MiB' "$@"; }  # 16MiB on A
run_full -seconds 120 -seed 1                                                 # 1
run_full -rate 100000 -seconds 30                                             # 2
(cd bench && go run . --ledgers 4 --seconds 10)                               # 3; also 40
scripts/run_on_hosts.sh                                                       # 4; see benchmarking.md; --retention-size 64MiB
bin/hops                                                                      # 5
bin/hops -manual -hop 50                                                      # 6
run_full -seconds 27 -run-flags '--exclude-ledger 0' kill-leader              # 7
run_full -seconds 27 -run-flags '--exclude-ledger 4' stop-ledger              # 8
bin/tessera-chaos demo equivocation --ledgers 40 --descendants 100000 --rate 5000  # 9; vary --liar, --lie, --lying-replicas, --outage
run_full -seconds 60 wipe-follower                                            # 10
bin/tessera devnet up --ledgers 40 --detach                                   # 11; then sample /proc/stat
```

## Scaling curves

![p99 and CPU against rate, and CPU against ledger count and issuer count](curves/curves.svg)

Each row is the range of three runs of `scripts/measure_curves.sh` on B: 10 s, 2 million receipts, and 30,000/s unless stated. Runs this
short understate the tail, and the saved rate includes the final drain. [runs.csv](curves/runs.csv) has each run; `gnuplot plot.gnuplot` draws it.

| Case | Saved/s | p50, ms | p99, ms | CPU per transfer, µs |
|---|---|---|---|---|
| 10,000/s | 10,010-10,021 | 75-77 | 121-123 | 1,035-1,098 |
| 30,000/s | 29,856-29,927 | 89-95 | 141-145 | 565-593 |
| 50,000/s | 47,952-49,657 | 106-109 | 170-180 | 441-455 |
| 65,000/s | 61,729-62,558 | 139-143 | 219-229 | 379-382 |
| 80,000/s | 74,989-75,952 | 176-197 | 315-365 | 333-344 |
| 4 ledgers | 29,691-29,812 | 105-113 | 156-170 | 190-202 |
| 10 ledgers | 29,786-29,876 | 96-109 | 147-166 | 269-288 |
| 100 ledgers | 28,978-29,085 | 180-236 | 332-696 | 841-880 |
| `confirmed` mode | 29,384-29,559 | 124-128 | 193-197 | 602-628 |
| 3 issuers per hot receipt, 10,000/s | 9,766-9,964 | 77-79 | 129-133 | 1,116-1,181 |
| 10 issuers per hot receipt, 10,000/s | 9,702-9,787 | 86-88 | 154-158 | 1,611-1,713 |
| Baskets of 10, 3,000/s; a basket counts once | 2,992-3,001 | 72-78 | 120-127 | 2,931-3,181 |
| 8 cores, 10,000/s | 9,749-9,890 | 141-158 | 295-315 | 665-674 |
| 20 million receipts: command 1 | 30,406-30,416 | 97-102 | see above | 598-627 |

Throughput grows with machines. With the second release, 60,000/s offered for 8 s and 2 million receipts, four of C's 4-vCPU machines saved 17,784; 16,661;
25,498/s, and eight saved 48,954; 47,583; 48,708/s, the drain included.

## Against the baseline

`bin/measure -receipts 2000000 -rate 30000 -seconds 10` on B, alternating between the two builds.

| Version | Saved/s | p99, ms | CPU per transfer, µs |
|---|---|---|---|
| `baseline` | 27,719; 25,595; 28,079 | 696; 1,098; 664 | 895; 862; 834 |
| `03dd559` | 29,858; 29,933; 29,876 | 156; 150; 156 | 636; 640; 651 |

That rate saturates the baseline. The current version spends idle cores on more frequent blocks, so its cost falls as the rate rises.

## Commands and endpoints

`scripts/time_commands.sh` on an 8-core AMD EPYC with 4 ledgers; each row is the range of three runs of each call, process start included.

| Call | Time |
|---|---|
| One command or HTTP request on a few receipts | 12-82 ms |
| `transfer` of 1,000 receipts | 81-170 ms |
| History of 500 hops: command; HTTP | 93-114 ms; 64-82 ms |
| Holdings of 1 million receipts: command; first HTTP page | 2.5-3.1 s; 1.5-1.6 s |
| Exposure of 1 million receipts: table; JSON; HTTP | 1.8-2.1 s; 1.7-1.9 s; 1.0-1.2 s |
| `reconcile` and `replica backup` with 1 million receipts | 3.1-4.0 s; 0.9-1.0 s |

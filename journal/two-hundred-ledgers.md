# 200 ledgers across machines

## Questions

800 replicas with a realistic load do not fit on one 32-core machine, so only a cluster answers these:

1. Before any work on the size of the network, what do 200 ledgers cost per transfer against 40, and where does that time go? The profiles decide what to change.
2. After that work, do they carry 100,000/s for 5 minutes at p99 <= 1 s, at no more than twice the CPU time of 40 ledgers, and with how many receipts?
3. Do 1,000 client processes have the p99 of one?
4. Why does p99 stay above 1 s for 8 to 20 s after the busiest leader is paused or killed, but for only 3 s after it is cut off?

At twice the 400 µs of 40 ledgers, 100,000/s need 80 busy cores. With slack for the hosts' other load, that is 24 replica machines and 2 load machines of 8 cores.
The method is that of [the highest rate](cluster-rate.md#method).

## Runs

Each cluster is a new set of machines. CPU time is that of the replicas.

| Cluster | Commit | Ledgers | Load | p50; p99, ms | µs per transfer | Blocks; deliveries per second |
|---|---|---|---|---|---|---|
| I: 24 + 2, IFMA | `909b3272` | 200 | 40,000/s, in steps of 15 s from 20,000 to 60,000 | 340 to 405; 1,769 to 3,014 | 2,000 | 2,000; 66,500 |
| I | `909b3272` | 40 | 100,000/s, the 20 s before a fault | 160; 290 to 327 | 420 | 1,190; 37,000 |
| J: 40 + 6, no IFMA | `00a69c83` | 200 | 100,000/s for 15 s, 15 million receipts | 290; 600 | about 1,120, with four machines' results missing | 3,100; 120,000 |
| K: 40 + 6, IFMA | `bf752301` | 200 | 100,000/s for 300 s, 200 million receipts | 299; 754 | 700 | 2,360; 114,000 |
| K | `bf752301` | 40 | 100,000/s for 40 s, 20 million | 152; 422 | 370 | 1,330; 41,000 |

The first two clusters' profiles led to [the changes](network-size.md). IFMA and the code changed together between J and K, so the gain of the stretched interval and of the kept partial checks is not isolated.
The stretch was forecast to leave 1,800 blocks a second, and left 2,360. Votes with a partial lock rose from 29% to 81% of the committed blocks.

**The ratio of 1.9 has little margin, and depends on the cluster.** Both networks spend idle CPU time on shorter intervals, so 40 ledgers would cost less on fewer machines. The 40-ledger run was also shorter,
and had a tenth of the receipts. With the kernel's other time and the tunnels, the machines were busy for about 1,250 against 760 µs per transfer.

The long run had about 70 view changes without an injected fault. The counters attribute them to suspicions of slow leaders, and the host took over 2 cores from some machines.

## Clients

On K, 1,002 processes that shared 2,000/s had a p50 of 83 ms and a p99 of 389, and used 8.7 cores. Six processes had 103 and 541 ms two minutes earlier, and used 1.1. More clients cannot be faster, so the hosts'
load decided this comparison; it shows only that there is no collapse. A first attempt did not start, because of a wrong argument in our command.

## The slow recoveries

Question 4 had a wrong premise, at least in part. Our fault script asked each machine whether it led, at times up to a second apart. On I it therefore killed the leader and, 0.5 s later, its successor, which stopped the ledger
for 14 s. The [earlier runs](cluster-rate.md#faults-in-quick-succession) used the same script, and we did not check them for that. The script now decides 3 s ahead. A single pause on I took 2 s until p99 was below 1 s.

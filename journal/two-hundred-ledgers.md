# 200 ledgers across machines

## Questions

800 replicas with a realistic load do not fit on one 32-core machine, so only a cluster answers these:

1. Before any work on the size of the network, what do 200 ledgers cost per transfer against 40, and where does that time go? The profiles decide what to change.
2. After that work, do they carry 100,000/s for 5 minutes at p99 <= 1 s, at no more than twice the CPU time of 40 ledgers, and with how many receipts?
3. Do 1,000 client processes have the p99 of one?
4. Why does p99 stay above 1 s for 8 to 20 s after the busiest leader is paused or killed, but for only 3 s after it is cut off?

At twice the 400 µs of 40 ledgers, 100,000/s need 80 busy cores. With slack for the hosts' other load, that is 24 replica machines and 2 load machines of 8 cores.
The method is that of [the highest rate](cluster-rate.md#method).

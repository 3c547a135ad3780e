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

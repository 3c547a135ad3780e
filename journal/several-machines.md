# Runs across machines

## Questions

The 32-core runs hold Tevora's peak at full size. Three questions remain that one machine cannot answer:

1. Does p99 stay below 1 s at 30,000/s when ledgers and clients are in three sites with round trips of 80, 170 and 230 ms?
2. Does every saved order survive a power loss of all four replicas of a ledger at the peak?
3. Does throughput grow when machines are added?

The smallest cluster for the first is 12 replica machines, because a ledger's replicas must be on four machines of one site,
plus one client machine per site. The same cluster answers the other two, with 4 and with 12 replica machines.

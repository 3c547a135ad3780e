# The cost of the correctness fixes

Commit `c5018c3` alternated with `9fe2ba7` on 32 vCPUs, with 40 ledgers: `measure -receipts 2000000 -seed 1 steady:rate=30000,seconds=30`. It has the second sync per
block, the new block digest and the changes to the mempool. Later fixes and 20 million receipts were not timed. No run had a failed operation or a view change.

| | `c5018c3` | `9fe2ba7` |
|---|---|---|
| Transfer p99, ms | 287; 246; 209 | 770; 233; 199 |
| CPU per transfer, µs | 651; 636; 632 | 650; 618; 614 |
| Written per transfer, KB | 9.0; 9.0; 9.0 | 7.9; 8.5; 8.7 |

The release's first run waited 235 CPU seconds for the host. The other two pairs show about 3% more CPU time and a 5% higher p99.

# A gateway's memory limit

**Problem.** A trade file of 43 MiB took a gateway to 1.7 GiB in a cgroup of 1 GiB. Its limits were constants that add up to over 6 GiB.

| Option | Result |
|---|---|
| Only a soft limit for the garbage collector | The parsed trades are live. |
| Stream the file, or spill it to disk | A file is checked and ordered as a whole before any trade runs, so this would be a new linker. |
| Refuse requests while the measured heap is high | It reacts after the allocation, and garbage makes it refuse at random. |
| Reserve an estimate before each step (chosen) | A file that cannot fit gets the same clear error every time. |

The first three were rejected by reasoning. The Go runtime gets 70% of the memory, and Pebble's cache and memtables, which can be outside it, at most an eighth.

Peak resident memory with a mock limit of 1 GiB, in one process and in this order:

| Requests | Result | Peak, MiB |
|---|---|---|
| 1,000,000 trades (another process) | Refused | 166 |
| 230,000 trades | Saved | 666 |
| Four files of 60,000 at once | Two saved, two got 429 | 747 |
| 1,800 trades with 32 KB of attributes each | Saved | 783 |
| 1,500 baskets of 1,000 receipts | Ran | 879 |
| 40 pages of 10,000 receipts at once | 34 got 429 | 786 |

The baskets showed that lines and bytes do not predict the linker's memory. Each further input now reserves 256 bytes too.

**Not covered.** A history reserves its memory only after the SDK has read it. Feed pages, reconciliations and the fields of a file that decode to much more than their text have only the soft limit.

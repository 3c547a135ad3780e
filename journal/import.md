# Repeating an import

Problem: an import must be safe to run twice, but the ledger's state holds only a hash of each warrant number.

- The first version counted every known number as already issued. A corrected quantity or a reused number then exited with 0.
- The second looked each such row up in the archive. Every lookup reads a block, so it stopped at 2,000 rows and warned about the rest.
- A digest of the contents in the state would cost memory for each of 20 million warrants. It was not built.
- Chosen: one query returns the digests of all warrants in the block that issued a number, and two replicas must agree on it.

One million rows, one run each, at a load average of up to 30 on 8 cores: 38.3 s to issue, 26.8 s to repeat, and 33.6 s to find one
changed unit near the end of the file. Five earlier imports at a load average of 50-72 took 41 to 64 s.

# The archive index

## Problem

At `b3ceb6e` each log segment had its own postings: a 32-bit fingerprint and a position. A search read one page of every segment
(27 µs each, 26,000 segments a day at the peak), a start opened every index (54 µs each), and an owner's feed read every block.
One merged index with 32 bits would not do either: a year of the busiest ledger has about 2 × 10^12 postings, so each search would read 500 wrong blocks.

The budget per transfer and replica set was 50 bytes kept, 250 written and 1.5 µs. A transfer has about 9 postings with its owners, so one
posting may cost 5.5 bytes and 170 ns, all merges included.

## Options

`go run ./experiments/archiveindex pebble sstable postings`: 8.4 million keys in blocks of 2,048, with the skew of the standard workload.
Process CPU time on 8 cores at a load average of 50 to 80, so compare the rows with each other. The first two ran once.

| Store | CPU per key | Bytes kept | Bytes written |
|---|---|---|---|
| Pebble without its log, 11-byte keys | 5,122 ns | 10.6 | 48.1 |
| Pebble's `sstable` package: one write and one read in memory, no sorting | 271 ns per level | 9.9 | 9.9 per level |
| Own runs, with sorting, two levels, files and syncs | 186, 188, 209 ns | 4.8 | 9.7 |
| The same with 84 million keys, three levels | 219 ns | 4.3 | 13.3 |

Pebble would cost 180 µs per transfer over four replicas, almost the whole budget of the system. It also starts goroutines, so the simulator could not
crash it. Its tables alone need twice the bytes, and three levels of them five times the CPU budget. The own runs take about 40 bytes and 1.7 to 2.0 µs per transfer on that machine,
plus the listing of owner keys, which was not timed. **That misses the 1.5 µs.** Written bytes are 120 at 9 million transfers of one ledger, and grow by about 33 with
each factor of 7, so they pass 250 at some 20 billion.

## Design

- A posting is a 48-bit hash and a height. Differences make repeated keys cheap, so larger runs take fewer bytes per key.
- Runs cover ranges of heights and know nothing of segments or archive files. Compaction and repair do not touch them.
- **One rule**: an archived height without a run is indexed from its block. A search does that itself for up to 256 MiB, and otherwise fails with a retryable
  error. The first plan had hooks in `Open`, `FillGap` and `SkipToEntry`; the rule replaced them all.
- Keys come from the execution for new blocks, and from `archive.ListIndexKeys` otherwise. The simulator checks for every block that the second includes the first.
  A fallback to stored fingerprints was dropped, because it needs a second seek in every run. Compact entries therefore keep no fingerprints: 39 bytes per transfer less.
- Owner keys are not fingerprinted, because replicas of both releases compare entries by a digest that covers the fingerprints.
- Only adjacent runs merge, once their sum is 7 times the largest. A large merge advances in steps of 262,144 postings, and small ones interrupt it.

## Results

A search is logarithmic, not constant. At 10 times the keys it read 14 runs instead of 4 (the count is a sawtooth, and these are a low and a high point):
0.62 against 0.18 ms of CPU from the page cache, 2.1 against 0.77 ms from disk. Keeping the files open then lowered the smaller case to 0.13 and 0.27 ms.
A call with one key hides that behind its round trips; a history of 256 receipts does not.

Through the SDK, with `measure -ledgers 2 -receipts 10000 -rate 2000 steady:seconds=4 lookups steady:seconds=50 lookups`: one run each on the same
crowded machine, median milliseconds after 8,088 and after 109,557 transfers. An archive that small shows the feed's gain, but not the growth of searches or starts.

| Version | Feed page | History | Order status | Start |
|---|---|---|---|---|
| `b3ceb6e` | 29.8, 560 | 5.4, 15.7 | 22.1, 24.0 | 145, 199 |
| Merged runs | 2.5, 2.8 | 5.5, 4.8 | 22.9, 23.3 | 283, 194 |

## Wrong guesses and limits

- The unsorted buffer was scanned whole for every search: 2 MiB. That was harmless until 10,000 subscriptions searched it at once. It now starts at the first height of the search.
- `Close` did not write the buffer at first. A damaged block in the unindexed tail then failed every search until its repair, which the storage tests caught.
- One damaged page discards its whole run. For a large run, that replica refuses searches of old blocks until it has read them all again.
- A merge that a restart interrupts starts over.

## What else grows with age

| Item | State |
|---|---|
| An auditor's check of paths from before its start | It waited for the whole backfill, which reads at a duty cycle of 5%. It now runs after 1, 4, 16, … hours of history. |
| An auditor's backfill | Each start read the archives again. It now reads only what its [checkpoint](auditor-checkpoint.md) lacks. |
| The list of archive files | Read at each start and kept in memory, one entry per file. |
| The scrub | One file per 100 blocks, so a pass takes longer as files accumulate. Runs are not scrubbed; searches and merges verify their pages. |
| Caches of frames, observations, outcomes and feed blocks; the auditor's tables | Bounded by count. |
| A devnet's `output.log` | Not rotated. |

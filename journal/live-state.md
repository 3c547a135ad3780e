# Live state: tables in memory, not Pebble

## Problem

The busiest ledger executes about 150,000 steps per second on one thread at the target rate, so a step
may cost a few microseconds. Its state must also roll back, hash its writes, and produce identical
snapshots on four replicas without pausing. Memory is the price: every replica holds every receipt.

## Memory against Pebble

`go run ./experiments/livestate -backend memory|pebble -receipts N` runs one replica's access pattern:
a step reads and rewrites an 80-byte receipt and replaces its registry digest (five operations), in
blocks of 1,000 steps, with 75% of the steps on 2% of the receipts. Every read is checked. Pebble has
Bloom filters, a 128 MiB cache, no write-ahead log and no write digest. Three alternating runs of
300,000 steps on a busy 8-core AMD EPYC; all files were in the page cache, which peak memory excludes.

| Backend, receipts | CPU per step, µs | Peak memory, MiB | Restart, s |
|---|---|---|---|
| memory, 0.5 million | 3.0, 2.6, 1.9 | 108, 105, 108 | 0.19, 0.23, 0.11 |
| Pebble, 0.5 million | 36, 34, 36 | 188, 191, 197 | 0.16, 0.12, 0.11 |
| Pebble, 0.5 million, 512 MiB cache | 36, 30, 34 | 190, 194, 191 | 0.13, 0.12, 0.12 |
| memory, 5 million | 3.3, 3.1, 2.8 | 813, 813, 813 | 2.4, 1.4, 1.2 |
| Pebble, 5 million | 102, 120, 120 | 327, 337, 317 | 0.32, 0.29, 0.17 |

A transfer needs at least one such step on each of 12 replicas, so Pebble alone would exceed the whole
budget of 320 µs. Ten times the receipts triple its cost and barely change that of the tables. Pebble
wins on memory and restart time for large ledgers, and both are within their targets without it. So it
holds only what is rarely read: records past a table's memory limit.

## Design of `internal/table`

- **Layout is replicated, the index is local.** Records sit in slabs with a free list, so their position
  depends only on committed writes and a snapshot is a copy of pages. The hash index has a random seed
  per process, so chosen keys cannot lengthen probes, and a restore rebuilds it.
- **Free list, not swap-with-last.** Records never move, so a paged scan sees each one once. The cost is
  that a table keeps its peak size, in memory and in snapshots.
- **Extendible hashing.** The index grows by 64 KiB segments, so no insertion rehashes a whole table.
  A segment has buckets of one cache line; [ledger-speed.md](ledger-speed.md) has their gain and that of
  the current `Prefetch`, which replaced the one measured below.
- **Snapshots save old bytes, not pages.** The plan was page copy-on-write. Random writes would touch
  nearly all 64 KiB pages of a large table within a second, and copy them on the event loop. A write now
  appends the bytes that it replaces to the page's patch list, until the snapshot has read that page.
- **The overflow is scratch space.** Spilling is deterministic, happens at commit, and snapshots include
  spilled records. So the database needs no sync and is emptied at start. The cost is that restart time
  grows with the number of spilled records.

## Measurements

`go test -bench . ./internal/table`, 5 million records of 80 bytes:

| Operation | Time |
|---|---|
| Random update | 827, 798 ns |
| Random update after `Prefetch` of 64 keys (one run) | 348 ns |
| Random update while a snapshot is open and unread | 1,669, 1,645 ns |
| Queue push and pop | 284, 310 ns |
| Take and release a snapshot | 0.8, 0.6 ms |
| Read a snapshot's chunks | 31, 34 ms |
| Restore | 3.3 s; 2.7 s with index prefetching (one run each) |

Two guesses were wrong. An update was expected to cost 250 ns, but its two dependent cache misses
cost about 600 ns on this virtual machine, which led to `Prefetch`. Restore was expected to be bound by
index insertion, but the profile is dominated by copying into newly mapped pages.

## After profiling 160 processes

Each change by itself, in three alternating runs on a busy machine:

| Change | Measure | Before | After |
|---|---|---|---|
| Write digest: xxHash64 instead of SHA-256 | `BenchmarkColdTables`, ns per update | 937, 818, 851 | 1,095, 718, 895 |
| `Prefetch` from 256 records instead of about 6,500 | the same | 1,095, 718, 895 | 270, 361, 389 |
| Page faults taken ahead, in the background | the writer's CPU per insertion, ns | 802, 458, 620 | 417, 444, 411 |

Small tables were assumed to stay in the cache, but other processes evict them between blocks. The
checksum showed no gain above the noise in a benchmark that cache misses dominate. It stayed because
the digest only has to detect accidents: a lying replica is outvoted, and proofs use the event tree.

## Huge pages

On this virtual machine, a dependent random load from 512 MiB takes 329-344 ns with small pages and
187-211 ns with huge pages, so the tables ask for huge pages. The first touch costs more: 1.3-3.8 s per
GiB against 0.7. Giving the Go heap the same advice failed. In three alternating 10 s runs of 8 replicas,
user time was unchanged (11.5-13.6 s without, 11.2-12.9 s with), system time rose from 2.0-3.3 s to
6.9-9.1 s, and memory from 0.9-1.0 GiB to 1.1-1.6 GiB.

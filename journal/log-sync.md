# How the log reaches the disk

Problem: 160 replicas share one disk and sync about 3,200 times a second. The starting design has preallocated, zeroed
segments. Zeroing writes every byte twice, and preallocation occupies space for idle replicas.

## Options

`go run ./experiments/logsync -syncs 40`: 160 logs, one sync per 50 ms each, Zipf sizes from 400 KB down, on 8 cores and ext4
without a journal. The first run had a quiet machine; the other two had a load average near 60.

| Allocation | Writes | CPU per sync, µs | Preparation CPU per sync, µs | p50, ms | p99, ms |
|---|---|---|---|---|---|
| append | buffered | 414, 188, 219 | 6, 11, 8 | 0.97, 1.17, 1.20 | 4.6, 16.6, 23.0 |
| **append** | **direct** | 305, 185, 194 | 8, 8, 11 | 0.62, 0.92, 0.72 | 3.4, 12.8, 8.1 |
| fallocate | buffered | 376, 183, 161 | 10, 20, 12 | 1.08, 1.09, 1.22 | 5.7, 12.1, 107.6 |
| fallocate | direct | 341, 161, 148 | 17, 11, 7 | 0.85, 0.89, 0.61 | 4.2, 16.4, 8.0 |
| zeroed | buffered | 291, 159, 160 | 57, 45, 50 | 0.44, 0.66, 1.16 | 2.2, 9.2, 20.8 |
| zeroed | direct | 216, 145, 155 | 124, 93, 109 | 0.35, 0.55, 0.58 | 1.6, 9.0, 7.1 |

Chosen, against the starting design: direct appends with no preallocation.

- Zeroing costs more CPU than it saves.
- `fallocate` was worse in one run and better in two.
- A recycled segment is the zeroed row without its preparation: 20-30% less. It exists only when retention prunes, and syncs were
  2.6% of 32 cores in a profile of 40 ledgers, so the gain is under 1%. [disk-congestion.md](disk-congestion.md) has a later trial of it.
- Direct writes also keep the log out of the page cache. Reads are direct too, with a 64 KiB read-ahead for replay.

The `buffered_io` setting selects the first row. It exists for file systems that mishandle direct I/O, and for power-loss tests:
a platform that keeps unsynced direct writes cannot expose a missing sync.

Not measured: a journaling file system, where an append also commits the journal. Recycling should gain more there.

## Torn tail or damage

A marker after each sync would cost a second direct write, and left in the buffer it dies with the process. So the marker rides
on the next sync, and a 40-byte file in the page cache holds the same position. That file also exposes a deleted last segment,
which no marker can. Checksums have a random salt; otherwise a client could put a marker in a request and make a torn tail look
like damage on all four replicas.

A mistake: the first version checked only the active segment and the blocks that replay reads. Once the simulator took snapshots,
`corrupt_synced_log` failed: a replica with a flipped bit started as intact. A start now verifies the last five segments, and a
paced scrub covers the others.

## Damage to the last sync

After a power loss, neither record may cover the last sync, and damage to it was truncated as a torn tail. The replica then forgot a vote.

No format with one sync can always tell the two apart. A write's sectors reach the disk in any order, so for each sector there is an
interrupted sync that lacks only that one. Damage that restores the sector's old contents gives the same disk. To call that disk damaged
would make every torn tail a recovery, and a power loss on two replicas would halt their ledger. Writing everything twice within the sync
would survive one such sector, and doubles the bytes that limit the rate.

All other damage can be told apart, because the old contents are zeros: segments are never recycled. If an invalid record is followed by a valid
state record, with no zero sector between them, it was written whole. A start now treats that as damage.
`TestDamageToTheLastSyncIsNoTornTail` fails without the rule. Its price: a file system that exposes stale data in the middle of an interrupted
write causes a needless recovery, which is safe.

## Archive index

The starting design suggested an `sstable` with a Bloom filter per segment. The index stores 6 bytes per key instead: a 32-bit
fingerprint and a position, radix-sorted in the background. The commit path only appends fingerprints to a slice. There is no
filter, whose memory would grow with the archive; the price is one page read per segment for a lookup without a time bound.
The `sstable` variant was not measured.

Indexing was 0.9% of the replicas' CPU time at 75,000 transfers/s. Each commit now has its own slice, and the sort first
partitions by the high byte. For 60 segments of 400,000 keys (`BenchmarkIndexSegment`), CPU time fell from 0.67, 0.91 and 0.77 s to
0.52, 0.61 and 0.38 s, and allocation from 17.2 to 7.3 MB per segment.

## Segment size

A retention size of 32 MiB gave segments of 4 MiB, even where snapshots pinned hundreds of MiB. Opening files was then 0.6% of the
replicas' CPU time, against 0.1% in a run with 32 MiB segments, and each rollover syncs three times on the event loop. A segment
now grows to a sixteenth of the actual log. The gain was not measured alone.

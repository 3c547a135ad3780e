# Incremental checkpoints and cold files

## The problem

`b3ceb6e` rewrote the whole state every 15 s although 1.7% of the records had changed: 7.6 KB per transfer over four replicas. Each
snapshot also rewrote every tombstone, and each start loaded them into Pebble again. With 30 million, p99 went from 150 to 348 ms and
a restart from 4 to 78 s.

One constraint shaped everything: a replica accepts a snapshot only if two peers offer the same digest. The files must therefore be a
function of the committed blocks, whatever a replica has reverted, restored or written late.

## Records in memory

Only the last option was built. The others' figures are estimates from unit costs.

| Option | Written per transfer | Why not |
|---|---|---|
| Changed pages | 7.6 KB | Every page changes in 15 s. |
| Four times the interval | 1.9 KB | A replay of up to 20 s, and still linear in the state. |
| Changed slots, and a base every 10 minutes | 1.4 to 2.5 KB | The base is the old burst. Deltas queue behind it, and there are two mechanisms. |
| Changed slots, plus the oldest pages for half as many bytes | 1.5 KB, measured | Chosen. |

The 1.5 KB is the growth of the `.data` files in 30 s at 30,000/s (32 cores, 20 million receipts, `measure steady`, one run). It is a
lower bound, because some files were removed meanwhile. The busiest ledger wrote 18 to 21 MB per checkpoint before compression.

Copying one byte for every `r` changed ones writes `1 + 1/r` times the changes, and a start reads `1 + r` times the state. `r = 2` costs
little at a start, because chunks are read and verified in parallel: see the restart below.

Changed slots are marked at commit, from the undo log. Marking them at each write would include reverted blocks, which differ between
replicas. For the same reason no checkpoint can be skipped, so they queue, and the seventeenth makes the commit wait.

## Cold records

Pebble's files differ between replicas, so they cannot be named by hash, and a hit cost 14 µs. One size-tiered sequence of sorted files would
in time merge 8 GB at once, and all later checkpoints would wait. A tree with 8 children per node and three levels bounds a merge to about
100 MiB up to 240 million records. Filters have 12 bits per key; with the block index that is 1.66 bytes.

A table leaves memory whole, by a swap of pointers, so the serial thread does no work per record. The cost is that a recent tombstone is
read from the page cache too.

One run of `statebench -consumed-ids 300000000 -ageing-ids-per-checkpoint 930000 -receipts 500000 -checkpoints 10` gave the following.
The times are wall times on 8 cores with a load average of 25 to 120, so they are upper bounds.

| At 300 million consumed IDs | Result |
|---|---|
| Memory after a start | 500 MB, or 1.67 bytes per ID |
| Disk | 8.6 GB in 160 files |
| Start with an empty page cache | 0.59 s |
| Written, merges included | 194 bytes per ID, 6.7 times what is kept |
| Longest checkpoint | 10 s |
| Prefetched lookup of an absent ID: cached; uncached | 1.0; 5.2 µs |
| Prefetched lookup of a present ID: cached; uncached | 10.5; 37 µs |
| The same without prefetching, uncached | 143 µs |

The peak freezes batches of 116,000 records instead, which adds an estimated 1.5 rewrites. The cached hit is not clearly faster than
Pebble's was on a quieter machine; the gains are the start, the snapshots and the overlapping of disk reads.

## Restart and upgrade

On 32 cores with 20 million receipts, a follower of the busiest ledger was killed while `bench age` saturated that ledger. It had 650 MB
of cold files, about 20 million IDs. It loaded its 2.2 GB snapshot in 0.85 s, had replayed after 2.6 s and was ready after 7.2 s (one run).
The machine had to be returned before the ageing ended, so this run gave no aged p99 and no rebuild time.

A `b3ceb6e` ledger with 11 million tombstones, some in Pebble, was upgraded one replica at a time with SIGKILL. Its first checkpoint wrote
846 MB in 58 s at a load average of 80, while 8 more queued and transfers continued. In another run, a wiped `b3ceb6e` replica
installed a snapshot for which one old and one new peer vouched.

## A long checkpoint stopped the commits

That migration would shed orders after 40 s and stop commits after 80 s, because each queued checkpoint keeps pages captured. Moving the tombstones
over many checkpoints does not help: the first must still contain them all. A pause in the schedule would have to guess the disk's speed, since all
replicas must select the same heights. But an increment does not depend on earlier files. Later checkpoints now write theirs while the
long one runs, and then hold only a header. The limit of 16 counts only those with captured pages or frozen records. This is tested with a
checkpoint that never ends, and was not repeated with real tombstones.

## The aged network

One run on 32 cores with IFMA, by an unprivileged user, with an interval of up to 128 MiB ([write-bandwidth.md](write-bandwidth.md)):
`measure -devnet-flags '--retention-size 32MiB' -receipts 4000000 -rate 30000 -seconds 40 steady age steady kill-leader:seconds=30 wipe-follower:seconds=45`.

| | p99, ms | Read p99, ms | µs | Written, KB |
|---|---|---|---|---|
| New | 250 | 69 | 663 | 8.7 |
| After 30 million IDs | 184 | 38 | 658 | 8.3 |

The new network had up to 3 cores of steal time. Its seconds with little steal had a p99 of about 205 ms. After 5 s of downtime, the killed leader was ready in
4.8 s, and the worst second's p99 was 340 ms. It replayed 124 blocks, of up to 400. The wiped follower was ready in 11.2 s; the retention left it little history to copy.

`statebench` has 1.68 bytes of resident memory per ID at 30 million. The replicas' own memory does not confirm that: it rose from about 450 to 720 MiB,
which includes a second trace's receipts and whatever the ageing's large blocks left in the heap. Ageing took 454 s, and is limited by the
execution of 1,000-way merges on the event loop, so more clients would not shorten it.

## What failed

- **Sorting the free list does not shrink a slab.** Records that expire at the high end return to the head of the list and are reused at
  once: 100 records kept 200,100 slots. Slots above a limit now stay out of the list. Moving records would break resumed scans.
- **A restart loop.** A start reads only a cold file's index. The replay then reached the same damaged block, and the replica restarted
  without end. The simulator found it within 150 seeds. A restore now refuses a file with known damage.
- **Omitting empty tables** changed the table numbers in version 1 snapshots of stores that were not given the release's table list.
- I expected 1.2 µs of CPU per ID for ageing. The first benchmark took 2.9 on a crowded machine: 19% were filter probes without
  prefetching, 10% copies, and 5% the comparison sort. All three were changed together.

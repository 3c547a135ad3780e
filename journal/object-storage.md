# History in object storage

## Problem

History must be kept for ten years. The busiest ledger's replica adds 11.4 GB an hour at the peak, a wiped one copied all of it at about 9 MB/s before it was ready,
and a start listed every archive file. The bucket is a new party that can lose, corrupt or set back objects, and an index that omits one posting turns a saved
order into `REFUSED`. [The manual](../docs/object-storage.md) has the result and the formats.

## What makes an object trustworthy

A certified header proves a block, but nothing proves an index, the absence of a block, or a compact block from before rules version 3.

| Option | Why not, or why |
|---|---|
| Checksums only | They miss a valid object under the wrong name, a stale one and a forged one. |
| A digest of the index in the headers | Replicas would need equal runs and equal index keys, and a vote would wait for the index. |
| Hashes on the local disk | They are lost with the disk, which is when they are needed. |
| **The replica signs its root and each table** | Its key outlasts its disk, and the keyring knows its earlier keys. Blocks are also checked against their headers. |

No statement in a root ever becomes false, because blocks never change. So a stale root needs no freshness proof: it covers fewer blocks, and the rest is a gap that peers fill.
The set of stored heights never shrinks. The first plan removed lost blocks from it, so that the existing backfill would see a gap. Four replicas with a mistyped URL would then have
answered "pruned". Damage is now a separate set in memory, which only the backfill sees.

The price of accepting earlier keys: a stolen one, with write access to the bucket, can sign an index that hides blocks. The alternative was to sign millions of tables again after each key change.

## Finding a file

Compared on paper:

| Option | Requests | Problem |
|---|---|---|
| All names in the root or in memory | 0 | 8 million files are 1 GB. |
| A copy-on-write Merkle tree of file descriptions | 2 to 3 | Each upload rewrites a path, old nodes need a collector, and one lost node loses up to 65,536 intact files. |
| Files of a fixed number of blocks | 0 | Blocks differ in size by 1,000 times, and existing files would be rewritten. |
| **A listing that starts after the height** | 1 | Listings are untrusted, but a wrong one can only cause an error: the table signs its name. |

Files are uploaded unchanged, so frames are opaque, a release's archive moves without a decode, and an operator can copy the objects back. Directories of 65,536 heights keep a `file://` listing short.
Names have the first and last times, so a search by time is a 16-ary search of listings of 32 names: 5 or 6 rounds for 8 million files. A second set of objects named by time would need one round, but
an idle week or a backfill leaves holes in it that a listing cannot tell from a loss.

Archive objects are never deleted, and roots never overwritten. That is why an old directory, a changed URL and a mistaken repair destroy nothing. A replica lists the roots before each write, and
adopts a later one only once its own chain has reached that root's last header. A copied network fails that comparison, and stops uploading.

## The index

One index per file makes a lookup read a share of all objects. Uploading the local runs as they are needs the whole index on the disk for each large merge, and 3 or 4 dependent reads per B-tree.
So the bucket has its own runs, merged from the bucket to the bucket. A run is cut by hash into shards of at most 8 MiB on average, whose names follow from the hash, so a search is two round trips
for any size, and all runs are searched at once. A merge is one shard per step, with its progress in the root; the local merge starts over after a restart, which a run of terabytes cannot.
A very frequent key cannot be divided by hash, so a shard can have several parts.

The growth factor is 4, against 7 locally: about 1.5 runs on each of 12 levels after ten years, instead of 3 on each of 8. That writes each posting 12 times instead of 8, which is about as many bytes as the blocks.

**Not solved:** one damaged shard discards its run, and the largest run covers most of the history. A shard has postings of every block, so rebuilding only it would read as much. Parity objects or
a copy from two peers would avoid that. The other three replicas answer meanwhile.

## Library

`gocloud.dev/blob` was the first choice. We took `minio-go` and wrote the directory store, because a local file is deleted on the strength of that write, so we wanted its syncs in our own code,
and because `minio-go` has no default chain of credentials that could reach a metadata service. The URL takes gocloud's parameter names.

## What waited for the archive

Every reader had assumed a disk. These needed a change:

- A start read each sender's latest delivery. The bucket now refuses reads until the replica runs, and those blocks are read later.
- One task served both the searches for expired orders and the outcomes of new ones, so a stalled search would have delayed all outcomes.
- A peer that failed to read a block answered that it lacks it. Three such answers end a copy, after which queries say "pruned". It is now silent.
- The auditor's pages of moves and decisions skipped unreadable blocks.
- Histories, references and settlements searched one key after another, which is 70 ms each.

## Measurements

[Performance](../docs/performance.md#object-storage) has the commands and the results at `ed24ee09`. These runs came before or beside them.

**The first lookups,** on an overloaded machine, with 2 ledgers and 0.37 and 3.65 million transfers. Medians of three, in ms, with the requests of one replica:

| Lookup | Small | Ten times as much |
|---|---|---|
| Outcome | 212 (7) | 214 (23) |
| History | 392 (7) | 449 (26) |
| Proof of the trade | 227 (7) | 218 (23) |
| Block by time | 222 (37) | 339 (53) |

The search by time took 1.53 times as long, because each listing used only its first name. It now uses 32, and the later run's ratio is 1.06. The same run kept 65 to 78 MiB of history
for a `retention_size` of 32 MiB: the index of evicted blocks could take a whole retention size, as that of pruned blocks does. With a bucket it now takes a quarter.

**The tail.** The median p99 with a bucket is within the range without one, but only because the host stole CPU time in the first runs. The four quiet runs have 211 and 211 ms without a bucket, and 279 and 307 with it.
We suspected the comparison: with 32 MiB, a ledger that prunes skips the compaction of a log that it will delete. So both sides ran again with the default retention size, on 8 cores of a busy machine,
with 10 ledgers at 8,000/s for 40 s:

| | p50, ms | p99, ms | CPU of the network and the load generator, µs per transfer |
|---|---|---|---|
| Without a bucket | 110; 111; 108 | 274; 203; 244 | 544; 540; 542 |
| With one | 137; 120; 147 | 279; 240; 340 | 519; 532; 503 |

That does not remove the difference. The replicas use no more CPU time, but SeaweedFS and the proxy share their cores and their disk in both experiments. That is the likely cause, and it is not proven:
no run had the server on another machine.

**Not run:** 50 million transfers on 40 ledgers, whose 160 prefixes need 110 GB. Two ledgers with 8.2 million give each replica the archive that the busiest of 40 has after about 50 million.

## Ten years

This assumes the peak of 100,000 transfers/s for 8 hours of every day: 1.05 × 10^13 transfers. The peak around the clock is three times as much. Bytes are those of [the archive](archive.md), 516 per
transfer and replica set. The busiest replica closes a file of about 40 MB every 13 s.

| | One replica of the busiest ledger | All 160 replicas |
|---|---|---|
| Blocks | 305 TB | 19.8 PB |
| Index | 28 TB, and as much again during the largest merge | 1.9 PB |
| Objects of files, with their tables | 16 million | 2.6 billion, if every ledger closes a file per 256 blocks |
| Objects of the index | 10 million | 0.7 billion |
| Writes | 330 million | 30 billion |
| Listings | 0.6 billion, of which 0.2 for uploads and the rest for checks | 80 billion |
| Reads | 1.7 billion | 130 billion |
| Root, in memory and on the disk | 4 KB | |
| Requests of one key's search; of one block | about 36 in 2 round trips; 3 in 3 | |

The requests of the first column are counted from the design, per file: 2 writes and twice 42 reads for the file, and 9 shards and 10 changes of the root for it and its share of all merges.
The second column scales the shards by bytes and the rest by files, so it is rough. A scrub at 1 MiB/s would take ten years for this replica, so at that size corruption is found by the
provider's checks and by queries, and only losses and truncations by the listings, which take about two weeks.

## What statements need

This was the plan for `holdings --as-of` and `stock --as-of`; [statements](statements.md) has what was built. They must take a time that does not grow with the history, and the formats allow this design:

1. **Time to height.** `archive.FindHeightBefore` does that for each ledger.
2. **Checkpoints.** Replaying an owner's postings grows with that owner's history, in either direction. So each replica stores a checkpoint of its live receipts, sorted by the hash of
   their owner, whenever the blocks since the last one exceed about ten times the state. That adds a tenth to the bytes. Its issuer totals go with it.
3. **Their objects.** A checkpoint can be shards with signed tables, as a run is: a table's two keys are opaque. Put it in a new directory, under a name that descends with its height, so one listing finds the last one before
   a height. It needs no entry in the root, because an earlier checkpoint gives the same answer. A lost one can be derived from the one before and the blocks' events, which is also how existing history gets them.
4. **The blocks since.** `RemoteQuery` takes a range of heights, and a search seeks to a key's first height in it, so it reads only the owner's postings between the checkpoint and the time.
   The index has the buyer's and the seller's key at the settling block.
5. **Counting once.** A receipt that is `OUTGOING` at that height belongs to the buyer if its destination had settled by then. `FindSettlementHeights` answers that.
6. **Trust.** No header covers a checkpoint, so a client needs equal answers from two replicas. They need not have equal checkpoints.

`stock` also needs the blocks that change an issuer's totals, locks or freezes, which have no index key yet. A new key changes `storage.IndexVersion`, and every replica then reads all its
blocks again, so add it before histories are long.

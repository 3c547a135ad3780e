# The work and the bytes of one transfer

## Problem

On one 32-core machine, a transfer took 440 to 480 µs of CPU time near the highest rate of about 55,000/s. The targets were 250 µs and 100,000/s. On a cluster, the
same work fills the busiest leader's 8 cores, and the target was 500,000/s. **All three are missed.** This entry covers the replicas' work that grows with the number of transfers.

## Profile

`perf record -g` of all replicas at `cc5b5a37`, in µs per transfer. The first column is 10 ledgers at 16,000/s on 8 cores with IFMA, on a loaded machine. The second is one run of `c9a7cf62`,
which has the first four changes below: 40 ledgers at 75,000/s offered on 32 cores without IFMA. The limits are estimates from [the roofline](roofline.md), for IFMA.

| Work, on four replicas of each ledger | `cc5b5a37` | `c9a7cf62`, no IFMA | Limit |
|---|---|---|---|
| Execution | 83, of which 22 are lookups and prefetches, and 11 decoding | 77 | 24 |
| Archive: encoding and verification; index | 46; 2 | 33; 4 | 12; 1 |
| Signatures | 18 | 47 | 14 |
| Decoding and order IDs in the check stage | 14 | 16 | 7 |
| SHA-256 of blocks, batches and events | 15 | 15 | 7 |
| Log: compression; writes and syncs | 8; 14 | 8; 7 | |
| Reads, queries and watches | 13 | 8 | |
| Snapshots | 6 | 5 | |
| Sockets, TLS and gRPC | 34 | 24 | |
| Scheduler and garbage collection | 28 | 11 | |
| Event loop, pool, channels and the rest | 27 | 20 | |
| **Replicas** | **307** | **274** | |
| Load generator; auditors and other processes | 47; 19 | 51; 14 | |

No function has more than 4% of the time. Allocation is 9 to 13 µs, spread over the rows.

## Result on one machine

`measure -receipts 5000000 steady:rate=75000,seconds=18`, alternating, on 32 cores without IFMA. `c9a7cf62` also has that hour's changes to pacing, channels and merges.

| | `cc5b5a37` | `c9a7cf62` |
|---|---|---|
| Saved/s, with the drain | 44,458; 51,046; 48,766 | 51,105; 67,403; 48,476 |
| p99, ms | 8,389; 3,965; 4,325 | 5,636; 1,114; 7,930 |
| CPU per transfer, µs | 545; 451; 474 | 462; 379; 474 |
| Written per transfer, KB | 7.6; 7.5; 7.8 | 7.5; 7.3; 7.7 |
| Mean sync, ms | 10; 11; 13 | 10; 1.4; 12 |

The medians do not differ by more than their spread. **The disk decided these runs:** in five of six it had a slow period of 300 to 420 MiB/s, with syncs of 14 to 26 ms. Only the second run of `c9a7cf62`
had none, and `cc5b5a37` had no such run to compare with. The profiles of the last two pairs gave the replicas 281 and 295 µs before, and 274 and 272 after, per offered transfer.

## Each change

Two binaries ran at the same time on one core, and their threads' CPU times are compared. Separate runs differed by 20%, and these pairs by about 1%.

| Change | Measured on | Gain |
|---|---|---|
| [One code per record](#the-archives-codec) in the archive | 30 frames of 13 ledgers | 9.25 to 5.86 µs per transfer and replica; 447 to 435 bytes |
| The leader of a busy shared machine marks large blocks as serial | The runs above | Execution took 86 to 94 µs, and 75 to 77 with this and the next three rows. |
| An `Export` settles at once if its author's `ConfirmExport` follows it; no prefetch for an order that must wait | `BenchmarkWorkload` | 3.6% of execution, and 0.7 of 9.7 index keys |
| Ledger sets are decoded without a branch on their size | The same, with a similar change to varints | 2.7% |
| Prefetches for 16 inputs at a time instead of 64 | The same, with 10 and 20 | 1 to 2%; 2 to 5% at the busiest ledger |
| Each merge task keeps its undo log | A cluster's profile before the change | The copy was 7% of the execute stage's thread. **Not measured afterwards.** |
| Partitions get the cores before signature checks | The same | They ran on 4.4 threads while 2 cores were idle on average. **Not measured afterwards.** |
| Small key tables for 32,768 keys instead of 8,192 | The same | Rebuilding them was a sixth of verification. **Not measured afterwards.** |
| Timers, pins and keys are merged beside the tables | `BenchmarkPartitions`, one run each | The serial part of the merge fell from 57 to 24 ns per input, of 1,240. |

## The archive's codec

The field codec took about 55 operations per transfer. Each looked up a context, and many searched a table of all earlier fields.

| Option | µs | Bytes | |
|---|---|---|---|
| The field codec | 8.9 | 447 | |
| No search for a single transfer's IDs and digests; keys in one array | 7.6 | 452 | A small frame grew by 4%. |
| Also verify each block while it is in the cache | 7.7 | 453 | No gain |
| Search for the ID again (`experiments/archivecodec/field-tuning.patch`) | 8.8 against 9.2 | 445 | |
| Followers take turns, and the others verify (not built) | An estimated 3.5 to 5 | 447 | It needs a protocol, and verification is half of the work. |
| **One code per record** | **5.9 against 9.3** | **435** | Chosen |

The nine records of a single transfer now refer to one cache line per order. Every other record goes to zstd, so the codec no longer repeats the layouts of merges, splits, issuances and accounts.
We expected 10% more bytes for that, and got 3% fewer. **Issuances lose:** a receipt takes 46 bytes instead of 37, because zstd finds fewer of the owners' keys. It was 49 with a window of 256 KiB instead of 1 MiB.
Workloads of only baskets or merges were not measured. The frames of the releases still decode, with the old decoder.

We guessed that the old codec waited for memory, since its searches led the profile. Removing them gained 14%; the rest was the number of operations.

## How often an owner's signature is verified

Twice at the source, and twice at an issuer that is another ledger: 3.3 times on the standard workload. That is the minimum. One replica of four may lie, so two must check, and
[partial checks](partial-checks.md) reach that. The source cannot leave the check to the issuer, because an unsigned `Export` is evidence against it, and it may be the issuer itself. The issuer cannot
rely on the source, which may be dishonest. Under a shortage of CPU time, followers missed the timeout of the partial lock, and one profile had about 5 checks. That timeout is longer now.

## What did not help

| Attempt | Result |
|---|---|
| Profile-guided optimization | 3% of execution, for a build of 4 CPU minutes |
| A load limit of 55% for the indexes; 65% with one prefetched bucket | 0%; 0% |
| Loading each prefetched slot at once | 0 to 2% slower |
| Prefetching into the second-level cache | 13 to 16% slower |
| 32 partitions for single transfers instead of 16 | 14% slower on 7 threads, in one run each on a loaded machine |
| Prefetches of 20 writes at a time in the merge, instead of 64 | 1% |
| Huge pages for small tables | 1% |
| A base point table of 786 KiB | 5% of verification with AVX2. Each command would have to build it. |
| Tables of 48 KiB for busy keys | 1 to 3% |

## What stands in the way

- **The disk, on one machine.** A transfer writes 7.4 KB: about 3.6 of log, 2.0 of archive and 1.2 of snapshots. 100,000/s would need 700 MiB/s, and a slow period allows 3.3 KB per transfer.
  Blocks and frames are mostly signatures, IDs and hashes by now. A log without events would save an estimated 1.2 KB, but each snapshot would wait for a durable archive. An `Export` without the
  signature, to a destination that is no issuer, would save 0.3 KB and change the rules of evidence. Neither is built, and both together are not enough.
- **Execution is flat.** A transfer makes about 19 table writes and 25 reads, which are 43% of it. No single step that we found is worth more than 3%.
- **Signatures without IFMA** take 47 µs, and a quarter of the busiest leader's CPU time. The multiplication is near the processor's limit.
- **The merge of the partitions** is a fifth of their CPU time and 30% of their elapsed time, because each table is one task. Only [separate stores](partitions.md#options) remove it.
- **The execute stage waits.** In a cluster's profile at `2f7e773f`, with all the changes above and IFMA, it was busy for 5.4 of 8 s, and its own thread computed for 2.7. A block has up to nine points at which
  it waits for other threads. That leader later peaked above 100,000 requests/s with 4.4 of its 8 cores. The earlier cluster had no IFMA, so the two do not compare.
- **Partial checks end at the highest rates.** On both clusters, the busiest ledger had few partial locks above 65,000 requests/s, and few timeouts. So each follower verified everything, with 1.5 cores instead of
  0.5 without IFMA. We suspect that pings queue behind proposals, so that peers seem distant. This is not confirmed or changed.
- **The leader verifies the signatures in messages**, with 0.6 of its 5.4 cores. If each follower checked two thirds of those, a partial lock would still cover each by an honest replica. That is not built.
- **Each `Sealed` still scans all reservations**, at most once per block. That is not changed.

# Merged receipts, and orders of several sources

## Problem

Trades often merge ten ledgers, and at `877c948` such traffic ran at a fifth of the standard rate. The aim was three times that release's rate for two shapes, on 10 ledgers and 8 cores:
transfers of receipts with ten issuers, and 30% merges of ten ledgers. Rules version 4 started no faster. At `cc5b5a37` they ran at 3,954 and 4,393 orders/s, and the release at 3,176 and 5,067 (one run each).

## Result

**Both aims are missed: the rates are 1.4 to 1.6 times the release's.** Commit `27f6c01e` alternated with `877c948` on 8 cores of an otherwise idle AMD EPYC without IFMA. It includes other work's changes to pacing, compaction and execution.
The host delayed the first pair. No operation failed, and no view changed. A rate includes the time to finish the last orders.

| Shape | Offered/s | `877c948`, orders/s | `27f6c01e` | Ratio of the medians | p99 of `877c948`, s | p99 of `27f6c01e` |
|---|---|---|---|---|---|---|
| Ten issuers, 6 s | 8,000 | 3,213; 4,173; 4,323 | 3,828; 6,538; 7,131 | 1.57 | 7.7; 7.3; 6.6 | 8.8; 2.7; 1.7 |
| Ten issuers, 4 s | 16,000 | 3,266; 4,500; 4,841 | 4,156; 6,239; 6,592 | 1.39 | 11.4; 8.3; 8.3 | 10.2; 6.1; 4.7 |
| 30% merges, 6 s; the p99 is that of the merges | 12,000 | 4,838; 6,691; 7,161 | 6,822; 10,950; 11,179 | 1.64 | 13.6; 8.3; 6.8 | 8.0; 2.3; 0.8 |

With merges, the last two runs nearly kept up with the offered rate, so they do not show the maximum. They used 7.1 and 7.5 of the 8 cores, so it is not much higher. With ten issuers the replicas take about
1,050 µs per order, and the cores are the limit. Without IFMA a signature check costs more than below; that machine was not profiled.

The traces came from a script. These commands give the same shapes, except that a transfer draws its receipt at random instead of in turn:

```sh
run_shape() { taskset -c 0-7 bin/measure -ledgers 10 -uniform -only-orders -hot-percent 100 -seconds 6 "$@"; }
run_shape -receipts 16000 -issuers 10 -rate 8000
run_shape -receipts 140000 -merge-percent 30 -rate 12000
```

## Where the time went

These are merged profiles of all 40 replicas at `cc5b5a37`, in % of their CPU time. The load generator took another 5 to 7%, so the ten watches and proofs per order were not the limit.

| | Ten issuers: 1,290 µs per order | 30% merges: 1,370 µs per order |
|---|---|---|
| Rules: issuer; destination; source | 15; 5; 3 | 8; 7; 6 |
| Decoding and order IDs, prefetches, other execution | 16 | 24 |
| Merging and validating partitions | 3 | 12 |
| Signatures | 13 | 6 |
| Compaction | 19 | 3, because most of it followed the run |
| Log, sockets, and hashes of blocks and batches | 15 | 22 |
| Other | 11 | 12 |

**A merge was quadratic.** Each of its ten sources got the whole order, exported it, and got it back with every state in a `Settle`: 30 KB, which four replicas hash, log and compact.
Its limit is the cost of ten transfers out of their issuers, less nine settlements.

**A transfer with ten issuers was already linear.** Each issuer must check the owner's signature, reserve and register, or a dishonest controller could steal from it. That is 40 replicas for each order.
Two replicas per ledger check a signature, at 8 µs, which gives 160 µs per order. Execution took 79 µs over one replica of each ledger, or 316 µs. Three times the release's 5,200/s leaves 480 µs for everything.

## Changes

The machine was overloaded by other work, so rates varied by a factor of two. Bytes are what the replicas wrote to sockets and files per order, and are stable. Each figure is one run.

| Change | Shape | Before | After |
|---|---|---|---|
| A merge declares its output's backing, so issuers get a `SettleNotice` | 30% merges | 69.7 KB, 1,366 µs | 52.4 KB, 1,206 µs, at half the offered rate and with compaction |
| A merge commits to its inputs by a Merkle root, and nine sources get a proof | 30% merges | | 29.1 KB, 874 µs |
| Issuers compare and register encodings, convert varints by the word, and derive only their own outputs of a split | `BenchmarkWorkload/cycles_of_10` | 827 µs | 713 µs |
| The same | `18_hops_of_10_issuers` | 2,146 µs | 1,868 µs |
| A basket's other sources export only their own items | 200 receipts from ten sources | 2.60 MB, 56 ms | 2.02 MB, 48 ms |
| A replica no longer reads its whole first window to find that it needs no attestation | Ten issuers | 13% of the profile | |
| Large buffers double, and their spare capacity is not cleared | Ten issuers | 16% of the profile | |
| No list of a basket's signers, a sort of integers for its IDs, one index key per owner | Baskets | 4 to 8% of the profile | |

The last three were not timed alone. The first two of them are paid once per process, so they matter to short runs and to the first burst.

Three details of the new forms:

- **The declaration names each issuer's first input.** Without it, a false input count would let a dishonest destination settle one merge twice, with one output ID. The old guard, that the issuer holds input 0, works only for one issuer.
- **The first input's source gets and exports the whole order.** It costs one long request and `Export`. The destination's archive then has the whole order, so lookups by ID and trade proofs need no assembly from parts.
- **An abbreviated merge keeps every input's source and owner,** at 2 bytes per input. So feeds, cancellations and the count of sources work as before.

## Other shapes

One run each of 4 or 5 s, on 8 cores of the overloaded machine, with traces of `bench generate --uniform --only-orders`. CPU time is that of the replicas. The rows with a star are from `19c98b68`, which has only the first two changes.
The others also have other work's changes to pacing, compaction and execution. A rate includes the time to finish the last orders.

| Shape | Offered/s | `877c948`: orders/s; µs per order | This version |
|---|---|---|---|
| Two issuers * | 16,000 | 6,910; 422 | 11,243; 358 |
| Five issuers | 10,000 | 2,552; 1,170 | 6,095; 702 |
| Sixteen issuers, on 16 ledgers | 2,500 | 833; 4,588 | 1,724; 2,623 |
| Baskets of 2 | 12,000 | 6,411; 453 | 10,167; 426 |
| Baskets of 5 * | 6,000 | 3,297; 1,090 | 3,149; 725 |
| Baskets of 50 | 1,500 | 702; 5,292 | 1,000; 5,035 |
| Baskets of 500 * | 200 | 107; 38,600 | 118; 35,600 |
| Baskets of 200 with five issuers * | 60 | 31; 91,400 | 39; 74,800 |
| Splits of ten issuers | 4,000 | 2,328; 3,060 | 2,757; 2,079 |
| Merges of 200 receipts from ten ledgers * | 300 | 120; 53,300 | 259; 17,100 |
| The standard skew and reads, three issuers, 20% merges and 5% splits of six, and a fivefold burst | 3,000 | 2,797; 1,250 | 4,190; 861 |

Baskets from one source gain the least. Their profile is flat: a third is the rules' table accesses, and none of it is superlinear.

## What remains

- **A merge now costs about what its ten transfers would, and each issuer what it does in a single transfer.** Beyond the items below, both shapes gain only as a single transfer does, or by fewer checks.
- **Each source of a basket still gets the whole request.** A receipt in a basket from ten sources costs about three times what one from a single source does. An abbreviated request needs the sources' input counts in the
  signed header, or anyone could get the order refused by sending a source too few items. Feeds and cancellations also read the other items' owners. It was not built.
- **A refused basket's partial `Return` and `Restore` go whole to each issuer,** because their authors lack the tree of the items.
- **A split goes whole to each issuer:** 560 bytes for ten, against 290 for a transfer.
- **Kept settlements** are two of an issuer's seven writes per order, and 32 bytes in a `Forget`. A height per channel could replace them, but one issuer's outage would then retain all of them. It was not built.
- **Page faults** took a fifth to a quarter of these short runs, at about 1 ms per MB of new memory in this virtual machine.

## Wrong guesses

- **The collector's headroom causes those page faults.** With `GOGC=50` they stayed, and the collector took 6% instead of 2.5%. Most of that memory is live: recent blocks, undo logs and tables.
- **The disk limits ten issuers.** A devnet in `/dev/shm` reached 3,937/s against 3,941/s.
- **A notice could carry the merged backing.** Only the signed order can: a dishonest destination could otherwise give each issuer another one.
- **Dropping the long `Settle` changes no query.** A history through a retired destination had taken the merge from it. An issuer that is also the source now answers from its own request, and the client joins the issuers' inputs.

## A fast split that only some issuers have registered

Such a split had no outcome after the retirement of its ledger. An issuer that lacks it usually lacks its `Export` too, so a `Recovered` with an order ID cannot help. Forwarding the `Export` would make each issuer keep it
for as long as another is down, which is when such splits are made. Instead, a fast split of a merged receipt may divide no share. A reclaim separates the shares anyway, so the owner gets the same receipts, and the order is `SAVED`. It has no proof file.

## Cost by hop count

`hops -receipts 2000 -rate 6000 -rounds 5`, on 16 overloaded cores. At that rate about half of the CPU time is per block, which hides differences.

| | Hops 2 to 9, µs | Old receipts, µs | Ratio of the medians | Largest label, bytes | Limit |
|---|---|---|---|---|---|
| Hop 500 | 794; 656; 677; 766; 572 | 800; 685; 722; 706; 679 | 1.04 | 13 | 1.10 |
| 40 ledgers without endorsement (`-manual -hop 50`) | 561; 702; 554; 616; 579 | 591; 685; 580; 653; 650 | 1.12 | 214; 283 at hop 500 | 1.25, and 512 bytes |

A first run ended when the SDK shed an order, which the tool now repeats.

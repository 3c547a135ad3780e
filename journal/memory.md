# A replica's memory

The independent check with 160 replicas and only 1 million receipts ran a 64 GiB machine out of memory while clients read histories.
All figures below are from a machine with 8 cores that other work loaded, often tenfold. None of the changes was measured at full size.

## Where it went

We ran `promisecheck` with 8 ledgers, 4,000 transfers/s, `testdata/peak.jsonl`, an overload, old disks and compaction. Every 5 s we read each process's
anonymous resident memory, and heap profiles with a sample per 256 KiB. The quietest ledger's replica, in MiB, during the final history reads:

| Part | Before | With reused frames |
|---|---|---|
| Decoded frames, their input and the decoder's tables | 126 | 29 |
| Frame encoder and its output | 18 | 18 |
| Ballast | 8 | 0 |
| Tables in the heap, recent blocks, filters, connections | 16 | 16 |
| Live heap | 168 | 63 |
| Resident, with the collector's headroom and memory not yet returned | 365 | 172 |

Tables outside the heap took 2 to 18 MiB, the runtime's own data about 15, and connection buffers under 2. A gateway had 700 to 1,400 MiB, because it filled the
headroom of its ballast at any rate. The CLI commands that the samples caught had 15 to 145 MiB, and were left alone.

Wrong guess: that results of queries kept whole frames alive. But the decoder's tables, which nothing retains, were "live" in the same proportion. The collector
counts what is allocated during its mark phase as live, and then doubles it. The 466 MiB of idle heap are mostly address space that has the advice for huge pages, and is not resident.

## Changes

**Reused frames.** Readers get a copy of their entry, so the cache decodes into the memory of its oldest frame. A decode allocates 0.4 MB instead of 4.3 to 6.9.
The first version still allocated whenever two decodes overlapped.

| Peak in MiB, one run each | 32 replicas | Busiest | Quietest |
|---|---|---|---|
| Before | 13,554 | 553 | 383 |
| First version, collections 5 s apart; cut off during the last reads | 6,383 | 314 | 199 |
| Final version, without the old disks | 5,623 | 318 | 164 |

The target of 100 MiB for a quiet replica with readers is missed. Releasing the encoder between frames would save 18 MiB of live heap, but its page faults cost more than the encoding.

**Headroom by the allocation rate** (`heapsize`) replaces both ballasts. A lightly loaded gateway now has about 250 MiB; its highest rate was not measured again.
For replicas we ran `measure steady` with 3 ledgers, 100,000 receipts and 2,000/s for 65 s, both versions at the same time:

| Target time between collections | Memory in GiB, ballast → headroom | µs per transfer | Collector's share of replica CPU |
|---|---|---|---|
| 2 s | 1.82 → 1.46 | 344 → 358 | |
| 5 s | 1.82 → 1.50, 1.90 → 1.64, 1.89 → 1.75 | 344 → 347, 314 → 314, 315 → 318 | 2.1 → 2.5%, 1.5 → 3.1% |
| 15 s | 1.56 → 1.50, 1.74 → 1.65 | 544 → 552, 391 → 401 | 1.3 → 1.6%, 2.1 → 2.1% |

We chose 15 s, because CPU time limits the rate. The collector does not explain the 2% in its last row, which two pairs cannot tell from noise. To save more memory, lower `heapPolicy.Interval`.

## History from compact frames

A receipt made 200 hops between 2 ledgers under 2,500 transfers/s. Its `tessera history`, eight times in two alternating series, after a restart:

| Version | Time in ms | CPU time of all replicas in ms |
|---|---|---|
| `b3ceb6e`, which does not compact | 182 to 276 | 279 to 794 |
| New memory for each frame | 1,141 to 2,257 | 2,861 to 8,104 |
| Now | 1,082 to 1,556 | 2,552 to 2,771 |

**It stays five times slower than without compaction.** Reuse cut a decode from 5.7 to 11.8 ms to 3.0 to 6.9. These would cut more:

- Smaller frames. On three ledgers' archives, a limit of 3, 2 and 1 MiB instead of 4 keeps 1.6 to 3.7%, 2.5 to 4.8% and 6.4 to 11.2% more bytes. We allowed 2%.
- Decoding only the events is impossible, since their fields are references into the blocks.
- Stopping at the needed entry would save under half. It loses the checksum of the decoded text, unless the format gets one per section. It was not built.

Under load, histories also failed. The query budget charged a frame for every 32 heights, cached or not, and now charges only decodes. A page of 512 frames takes 15 s of a
saturated replica's budget, and the SDK gave up on the next page after 10 s. It now waits up to a minute, and asks the other two replicas later in proportion. These three changes were not timed alone.

## Shedding for lack of memory

An owner could split a receipt into milligrams until the issuer's [quota](caveats.md#the-memory-quota) stopped all of that issuer's messages, or until a replica was killed.
Ledgers now [shed the orders that add receipts](../docs/limits.md#memory-for-receipts) before that. These were rejected by argument:

- Shedding only at the ledger that is short, as for the disk. The sources admit an order and its destination executes it, so the owner would split from another ledger.
- Shedding only splits. The owner would split elsewhere, and transfer the parts.
- One flag per ledger instead of a set of issuers. A dishonest issuer that has used up its quota would stop the receipts of all others.
- Shedding every split for an issuer that says it is full. A dishonest one could then keep its share merged with honest ones forever.
- A refusal at execution. Replicas have different amounts of memory, so the limit would have to be replicated state that an operator maintains.
- The size of all tables as the measure. It includes records on disk, so an old ledger would shed forever.

The figure of 64 bytes per registered digest is an estimate. On a shared machine, each replica still assumes that it has all of the memory, unless it has a cgroup.

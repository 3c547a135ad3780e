# B106: an auditor's memory still grew after an hour

**Found by** a review of the journal: 5.5 GiB after an hour at the peak. **The tables were filling up; three other causes are fixed.**

The tables of receipts, orders and paths are bounded by count. They fill up to `--max-receipts`, by default 40 million. At about 140 bytes per receipt, that gives
5 to 6 GiB, or twice that before a collection. The manual says 13 GiB.

**Cause.** A full table could still grow. It cleared and reused its older Go map, and each refill split more of that map's hash tables, towards twice the memory.
With a bound of 3.5 million, three such tables grew from 402 to 549 MiB in 14 refills. With a sixteenth of the default bound, which loads the hash tables as the default does, they did not grow.

**Fix.** Each generation gets a new map. **Cost.** The old one becomes garbage. **Test.** `TestFullRecentMapStopsGrowing`.

**Measured** before that fix, on 3 ledgers at 500 to 1,000 transfers/s, with `--max-receipts 10000`. The auditor's resident memory rose to 226 MiB in 57 minutes, by when its table of orders
should have been full. Over half as many claims again it reached 239 MiB, and it peaked at 261 MiB afterwards.

**At the default bound,** an auditor's tables were given 120 million receipts in one process, without a network. The live heap was 2,971 MiB at 20 million, the number in the reported run; Go's collector allows twice that.
From 30 million on it alternated between 4,455 and 5,939 MiB.

**Every other structure** was checked by reading. A dishonest ledger could grow two of them:

| Structure | Bound |
|---|---|
| Concurrent searches, which it can prolong | 1,024 per exporter. Together they keep 256 MiB per author, and 64 KiB each beyond that. |
| Ranges of audited heights, if it keeps claiming pruning | 1,024 per ledger |

**Tests.** `TestFullAuditorStopsGrowing`, `TestConcurrentSearchesTakeBoundedMemory`, `TestRunningInvestigationsAreBoundedPerExporter`, `TestSkippedHeightsTakeBoundedMemory`.

**At the peak.** At commit `7e94a48`, an auditor with `--max-receipts 500000` followed 40 ledgers at 30,000 transfers/s for 15 minutes. From the second minute on, its resident memory stayed between 375 and 430 MiB.

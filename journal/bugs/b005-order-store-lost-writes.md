# One flipped bit unbound idempotency keys

Found by an independent test with disk and process faults. After one bit changed in the order store's log or manifest, a resent file sold
500 receipts again.

**Cause.** Pebble takes a damaged record for the end of the file, and then deletes the tables that only the lost records named.

**Fix.** Commits are numbered. Each merges (1, its number) into one entry that keeps the sum and the maximum, and the last number is synced
to `last-commit` before the write is acknowledged. A read-only open compares the three before anything changes. A plain counter would not
do: the newest log can survive while older tables are lost. A store without numbers must have a manifest that reads to its end.

**Cost and limits.** Two syncs in sequence per group of writes, and the log is replayed twice at a start. In a log that 9fe2ba7
wrote, an invalid record counts as damage if it was written completely, or if a valid one follows; an independent test had damaged a length in the middle of a log.
The last record also counts as damaged if the trailer of a clean shutdown ends the file, or if its checksum fits after one bit, the length or the log
number is corrected. A torn write passes for that by chance in under 1 of 10,000 cases. A power loss that leaves old data inside such a record, or a gap in the last sync of a store's first log, causes an unnecessary refusal. The way out of a damaged store is a backup; there is no repair.

**What no check of the directory can find.** 9fe2ba7 records an acknowledgement nowhere but in the log, and a clean shutdown only in the log's last 11 bytes. So a directory whose
newest log was cut at an offset equals one that a power loss left when the log had that length. The same holds for a killed gateway's last record
whose sectors became zeros. The ledgers never see a key. Refusing both would refuse every store whose last gateway crashed, although
another must then take over. In a reused log file, any bytes can follow the last record, so a trailer inside it is not used as evidence.
All this ends at the first start of a later release.

**A check against the ledgers.** A gateway sends an order only after its key is synced. So if the log ends inside the write of a key, the gateway asks the ledgers for that order, and
refuses the store if one has recorded it. With a log of the real release, that turned a second order into a 503. It delays a first start after such a torn write by up to 10 s.
It covers only about a third of the offsets of a log of single trades: not a cut inside an outcome, or after a record's first chunk. It also misses an order that is pruned, or whose ledger does not answer.

The [review's](../review-of-impossibility-arguments.md#second-review) full check, for any own order that the store lacks, would refuse intact stores. That release stores an order without a key only after it is saved.
A crash before that write leaves the same directory and ledgers as the same order with a key whose record was cut off. So every check misses the second case or refuses the first.

**Tests.** `TestTruncatedLogOfFirstReleaseUnbindsNoKey` is expected to fail. `TestLogThatEndsInsideBindingOfRecordedOrderIsRefused`,
`TestEachFlippedBitInLastRecordOfFirstReleaseIsDetected`,
`TestErasedLastRecordInClosedLogOfFirstReleaseIsDetected`, `TestEachTornWriteOfFirstReleaseIsAccepted`, `TestLogOfFirstReleaseThatEndsNearBlockBoundary`,
`TestDamagedFileUnbindsNoKey`, `TestMissingDatabaseIsNotCreatedAgain`, `TestDamagedLogTailOfFirstReleaseUnbindsNoKey`,
`TestDamagedChunkHeaderOfFirstReleaseUnbindsNoKey`, `TestStoreWithoutCommitNumbersOpensUnlessManifestIsDamaged`.

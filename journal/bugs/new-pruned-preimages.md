# A retirement lost the receipts whose records their issuer had pruned

**Found by** a review of the documented limits, and twice by a tester on real replicas. In one case the seal released the source's last record of a settled order. In the
other, a refused `transfer` had given the receipt a state that no file of its holder showed. The command exited with 0, and `reconcile` was short.

**Cause.** A registry held only digests. Their preimages were only in archives and in the holders' files.

**Fix.** Under rules version 3 an issuer keeps the preimage of each digest that another ledger holds or has produced (`registry_preimages.go`). For an undecided order it also keeps
the `Export`, so a settlement that only the source has seen can still be relayed. The command lists these records at each issuer that has pruned. Pins would not do: they end at a size limit, and one resting receipt would stop all pruning.

An upgraded issuer lacks the records of its earlier digests, and may have pruned their history already. So each holder reports its states with that issuer's backing once, 1,024 table slots per
round trip (`state_report.go`). The issuer keeps those whose digests it has registered.

**Cost.** About 160 bytes of memory and snapshot per receipt at another ledger, and about 550 per open order. Past 512 MiB they move to disk. A parked step is up to four times larger. An issuer decodes each
transfer's statement during execution. With the other new records, `BenchmarkWorkload/standard` rose from 12.3 to 17.9 µs of execution per transfer (two runs each, on a loaded machine). The peak was not timed.

**What remains.** No report comes from a ledger that is destroyed before it has upgraded, or that withholds it. A report can also miss the output of an order that was open at the issuer's upgrade.
If every archive has pruned such a state, only the holder's proof has it. No fix is possible then: the issuer has a hash, and no ledger knows the owner or the quantity. `TestRetirementReturnsAPrunedSaleOfEarlierRulesWithoutAClaim` is expected to fail.

**Tests.** `TestRetirementReturnsAPrunedSaleWithoutAClaim`, `TestRetirementCompletesARefusalThatEveryArchiveHasPruned`, `TestIssuerListsEachPreimageOfManyPages`,
`TestRetirementAfterPruningInRandomSchedules`, `TestIssuerLearnsEarlierPreimagesAfterAnUpgrade`. Each honest random schedule ends by comparing the records with the live receipts.

# B91: auditors challenged honest ledgers that were down

**Found by** full-size runs and an independent check of client histories. A ledger's crash raised a critical alert about a version gap.

**Cause.** A ledger that is down lists no arrivals, and an auditor took its silence for a missing answer.

**Fix.** An unreachable exporter is challenged only with a witness of a second copy (B90). Otherwise the auditor tries again later.

**Cost.** The auditor reads the receipt's history at its holders. Holders on 9fe2ba7 can witness only a copy that they still hold.

**Not reproduced.** In the simulator, a pause of 24 s of either ledger causes no dispute. Losing every answer for 12 s while probes are answered still does, until an answer arrives.
A liar that replies to probes and withholds its answer sends the same messages, so a timeout must dispute both or neither. A holder's contradiction (B90) has no timeout, and cannot affect an honest ledger.

**Tests.** `TestUnreachableExporterIsChallengedOnlyWithAWitness`, `TestPausedLedgerCausesNoDispute`. `TestLostAnswersCauseNoDispute` is expected to fail.

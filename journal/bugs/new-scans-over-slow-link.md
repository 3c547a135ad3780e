# `reconcile` and `exposure` failed over a slow link

- **Found by** an independent test of the clients behind a rate-limited link.
- **Symptom.** At 1 Mbit/s, both commands reported that the replicas of a ledger with 30,000 receipts did not answer.
- **Cause.** A range of up to 1 MB had a fixed timeout of 5 s.
- **Fix.** A range waits as long as its replica keeps sending. A liar could do that without end, so the scan asks a further replica once the second
  answer takes twice as long as the first, and at least 5 s longer. A listing rereads changed receipts in chunks that start small
  and grow only on a fast link. A page of events waits while two replicas keep sending.
  The first threshold for "sending", 32 KiB in 5 s, failed when five ledgers shared 400 kbit/s, as a second test found. It is now 1 KiB.
  With ten ledgers some connections still starved, so `reconcile` now reads at most three ranges at a time.
- **Cost.** A dishonest ledger that keeps sending can hold a scan until the command's timeout. `reconcile` of many ledgers can take longer over a fast link.
- **The auditor** asks one replica at a time, so a liar must not extend its wait. Its timeout for a range doubles only after two replicas have exceeded it
  (`TestAuditorsPageArrivesOverSlowLink`, `TestOnlySlowLinkExtendsScanTimeout`).
- **Tests.** `TestScansOfManyLedgersDoNotCongestTheLink`, `TestScanWaitsForSlowLinkButNotForOneSlowReplica`, `TestReplicaContextEndsOnlyIfItsReplicaIsIdle`,
  `TestManyVersionsAreReadOverSlowLink`, `TestEventsAreAwaitedWhileTwoReplicasSend`.

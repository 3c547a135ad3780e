# B109: an expired order ended as "pruned"

**Found by:** a review of the journal. It was shown in the simulator.

**Symptom:** With under two hours of archive, a gateway's retry or a new process got "pruned" for an order that no ledger had received, never `REFUSED`.

**Cause:** An order can be decided up to two hours before its deadline. A replica denied a decision only if it had all those blocks.

**Fix:** A replica keeps the index of the last two hours that it has pruned. If adjacent runs cover the missing time and none lists the order, the search is covered.
This needs no clock comparison and nothing from the client.

A backup, a restore and a rebuild copy those runs. Their test also showed that a restart merged the runs, which lost the time at which they start. Runs below the archive are now never merged.

**What remains:** "Pruned" is still the answer if the order's record was pruned, or its deadline precedes the archive. The replicas then no longer have the outcome.
It is also the answer past the size limit of those runs, and for two hours after pruned blocks were not indexed: after lost disks, an upgrade, a crash or a backup that missed a run in memory,
or the restore of a backup with a gap. A peer cannot supply a run: no certificate covers it, so a liar could remove an order and have a saved one refused.
A replica without the blocks and their run has the same files whether or not they saved the order, and "pruned" is its only true answer.

**Cost:** Disk space of up to the retention size or 16 MiB. The index takes about a tenth of the space of its blocks.

**Tests:** `TestExpiryIsProvenByAShortArchive`, `TestIndexProvesAbsenceFromPrunedBlocks`. `TestExpiryIsProvenAfterReplacedDisks` is expected to fail.

# B86: reverted images and wrong commands undo saved orders (partly fixed)

**Found by:** a review of the documented limits. Causes 3 and 4 were found by reading the code for this fix. An independent test also showed cause 4 on real processes, with a receipt saved to two buyers.

**Symptom:** Replicas sign again on an older state after a revert of their machine images, after `--new-ledger` on three of them, or after `adopt` with too low
a height. On real processes, three recreated replicas issued a warrant a second time. During a rebuild on copies, `adopt` said to start the replicas.

| Cause | Fix | Test |
|---|---|---|
| 1. The mark was not synced, and `adopt` ignored an archive that was ahead of the log. | The mark is synced. `adopt` and `rebuild` refuse such a log, and print instructions that hold for every procedure. | `TestAdoptionRefusesLogBelowKeptArchive`, `TestRebuildRefusesArchiveAheadOfIntactDisks` |
| 2. Two peers sufficed for a first start. | A directory from `replica create --new-ledger` needs all three. A devnet generates its keys, so two still suffice there. | `TestThreeRecreatedReplicasStartNoSecondChain` |
| 3. After an outage, the 2 s for other ledgers could pass before the network was up. The first answer then sufficed. A resumed memory image did not wait for the rest at all. | The replica polls all ledgers, and waits 5 s from the first answer. Only an answer to its own poll counts. | `TestOldImagesWaitForAllLedgersAfterTheFirstAnswer`, `TestClockStepWaitsForAllLedgers` |
| 4. A restarted ledger that had pruned its latest certificate of the adopted one answered as if it had none. | A replica saves pruned certificates in a file. Without one, it reports the height from its channel state, and an adoption waits. | `TestRevertedImagesGetAPrunedCertificate`, `TestAdoptionHearsOfBlocksWhoseCertificateIsPruned` |

**Cost:** That of [the synced mark](b088-erased-last-sync.md). A silent replica blocks the first start of its ledger, which then has no receipts. While another ledger
is down, a ledger resumes 5 s later after a long outage or a clock step. A ledger that reports a false height blocks an adoption, as a silent one does, until `--skip-ledger`.

## What remains

Two or more images are reverted with their marks, all four replicas are recreated, or four old copies without marks are adopted with too low a height,
and no party that answers in time has a later certificate. `TestRevertedMachineImagesDoNotSign`, `TestFourRecreatedReplicasStartNoSecondChain` and `TestAdoptionOfOldCopiesUndoesNoIssuance` are expected to fail.

**Failed attempt.** A starting replica waited for every other ledger without a timeout. The reverted replicas of that test then signed nothing, but 17 existing simulator tests failed. In `TestSeeds`,
one lying replica of another ledger kept honest replicas from signing by ignoring their polls. In `TestRetirementSeeds` and `TestChannelFaults`, a ledger that
restarted while another was down committed nothing, not even the retirement of the dead ledger.

**Argument.** Let P be the parties that know of a later block: a client, a peer or another ledger. Compare two runs:

- A: the replicas lose power at time t, and start at time u. P is down, or withholds its answers.
- B: their images are taken at t, they save an order, and the images are started at u. P is unreachable.

From u on, the replicas have the same disks, clocks and messages in both runs, so they act alike. In A they must sign: a ledger tolerates one silent replica, and receipts that
do not depend on a faulty ledger keep moving. So they sign in B. A height without a certificate does not help outside an adoption, because a dishonest ledger can send it in A.
If P is only a client, even waiting for all ledgers does not help. For `adopt` and four recreated replicas, A is the correct use of the same command.

The argument fails if a replica can read something that an image does not set back. A hardware counter is that, but a virtual TPM is part of the image, and a
hypervisor's generation ID does not cover volume snapshots. It also fails if the operator must approve every restart during another ledger's outage, which gives up A.

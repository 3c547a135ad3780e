# A backup update kept an outdated HEADS

**Found by** a tester of the operator's tools, by reading.

**Cause.** If the replica's file was missing, the update kept its own beside a newer snapshot. A restore then lacked the certificates in between, which stop another ledger's reverted images.

**Fix.** The update is refused. A restart now writes a missing file as it does a damaged one. **Cost.** That restart.

**What remains.** A first backup cannot tell a deleted file from one that was never written.

**Tests.** `TestUpdateRefusesAReplicaThatHasLostItsHeads`, `TestExchangeReplacesAMissingFileWithoutALaterHead`.

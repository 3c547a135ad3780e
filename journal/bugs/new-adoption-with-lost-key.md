# An adopted ledger that lacked one replica's key stayed halted

**Found by:** an independent test of the documented rebuild on copies.

**Symptom:** Two machines were lost, one with its key. After the rebuild, three replicas waited for the fourth forever, and `ledger replace-key` refused.

**Cause:** An adoption needs an answer from all three peers, and a key change needs a running ledger. A [first start](new-first-start-with-lost-key.md) had the same cycle.

**Fix:** `replica adopt --skip-replica` names the one peer that cannot answer. A timeout would be unsafe, because a silent peer may have the only later block.

**Cost:** Release 9fe2ba7 cannot read the mark while such an adoption is pending.

**Test:** `TestAdoptionWaitsForALostReplicaUnlessItIsSkipped`.

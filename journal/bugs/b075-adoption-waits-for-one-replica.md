# B75: an adoption waited for single replicas of other ledgers

**Found by:** an independent test of the operator's tools.

**Symptom:** With one replica down in each of two other ledgers, an adopted ledger never resumed.

**Cause:** Each replica asked only the replica with its own index in every other ledger.

**Fix:** During an adoption it also polls the other three, and accepts their three answers in place of that one. Two would be too few, because one may lie and
one may lag.

Replicas of 9fe2ba7 do not answer these polls, so its own three peers also relay the answers that they got. A lying peer gains nothing: it and the peers
that asked a liar and a lagging replica are a quorum already.

**Cost:** None.

**Test:** `TestAdoptionWithStoppedForeignReplicas`, `TestAdoptionWithStoppedReplicasOfEarlierRelease`.

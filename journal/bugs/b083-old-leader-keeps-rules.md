# B83: an old leader kept the old rules past 10 minutes

**Found by** an independent test of the operator's tools.

**Symptom.** With three replicas upgraded and the fourth leading, the ledger was still on the old rules after 700 s.

**Cause.** Only an upgraded leader raises the version, and nothing replaced one that did not. A lying leader could withhold new rules in the same way.

**Fix.** A follower times out 10 s after the 10 minutes, and every 10 s from then on.

**Tests.** `TestFollowerReplacesLeaderThatKeepsOldRules`.

**Cost.** One view change.

# B53: a participant's certified reads filled the disk reserve

**Found by** an independent test of the protocol.

**Symptom.** At its reserve, a ledger still logged reads of 1,024 IDs, until all replicas exited with "no space left on device".

**Cause.** Only orders and issuances were shed. Reads, and replays of manifests and evidence, are logged too.

**Fix.** During a shortage each certificate has a budget for them: 1 MiB, and then 1 KiB/s, up to 32 MiB per shortage and replica. The rate alone still wrote 90 MB a day. Operators and auditors are exempt, except for reads. Shedding all of them would have stopped proofs and evidence.

**Tests.** `TestParticipantCannotFillTheDiskReserve`, `TestParticipantHasATotalForALongShortage`.

**Cost.** During a shortage, a client gets about 230 small proofs from a replica, and then one every 4 s, up to about 7,000. A restart of the replica resets that count.

## Open: those reads replace honest leaders

Followers [replace a leader](new-leader-fills-disks.md) that logs 4 MiB during a shortage, and a participant's budgets at four replicas exceed that. Several participants also exceed a follower's budget at the leader,
so its forwards time out. In a simulated hour with reads of 1, 100 or 1,024 IDs, one participant caused up to 4 leader changes, two up to 8, and four up to 82. The ledger kept committing.
`TestParticipantCausesNoLeaderChangeAtTheDiskReserve` is expected to fail.

**Failed attempt.** The leader's allowance was raised to 144 MiB, above one participant's total. That test then passed, but `TestLeaderThatFillsTheDiskReserveIsReplaced` failed: the liar kept its view.
A read names no client, so a follower gets the same block from an honest leader with many clients as from a liar that invents them. It must replace both or neither, and a full disk is worse than a leader change.
One budget for all clients would avoid both, but one participant could then deny every other its proofs. The attempt was undone.

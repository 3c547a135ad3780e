# B53: a participant's certified reads filled the disk reserve

**Found by** an independent test of the protocol.

**Symptom.** At its reserve, a ledger still logged reads of 1,024 IDs, until all replicas exited with "no space left on device".

**Cause.** Only orders and issuances were shed. Reads, and replays of manifests and evidence, are logged too.

**Fix.** During a shortage each certificate has a budget for them: 1 MiB, and then 1 KiB/s, up to 32 MiB per shortage and replica. The rate alone still wrote 90 MB a day. Operators and auditors are exempt, except for reads. Shedding all of them would have stopped proofs and evidence.

**Tests.** `TestParticipantCannotFillTheDiskReserve`, `TestParticipantHasATotalForALongShortage`.

**Cost.** During a shortage, a client gets about 230 small proofs from a replica, and then one every 4 s, up to about 7,000. A restart of the replica resets that count.

# B53: a participant's certified reads filled the disk reserve

**Found by** an independent test of the protocol.

**Symptom.** At its reserve, a ledger still logged reads of 1,024 IDs, until all replicas exited with "no space left on device".

**Cause.** Only orders and issuances were shed. Reads, and replays of manifests and evidence, are logged too.

**Fix.** During a shortage each certificate has a budget for them: 1 MiB, and then 1 KiB/s. Operators and auditors are exempt, except for reads. Shedding all of them would have stopped proofs and evidence.

**Tests.** `TestParticipantCannotFillTheDiskReserve`.

**Cost.** During a shortage, a client gets about 230 small proofs from a replica, and then one every 4 s. It can still write up to 90 MB a day through each replica.

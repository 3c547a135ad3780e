# A key change or a decoy kept a holder from disputing its issuer

**Found by** an independent test of the core. In both cases an issuer had sold a receipt twice, and the first copy stayed clean although it was `ACTIVE`.

| Trigger | Cause | Fix |
|---|---|---|
| The holder replaced a replica's key. | It [rejects earlier witnesses](new-witness-under-replaced-keys.md), and the auditor took that as final. | The auditor then submits a new read. |
| A colluder first sent another asset under the ID. | The read returned that one. Its export also misled the search. | The read names both possible slots, each view counts, and a ledger with several assets is always read. |

**Regression.** Another independent test left an `ACTIVE` decoy at a former holder. That extra read took it for the witness. So the real holder never
disputed a double sale, and an honest issuer that was down was challenged. The read now ends the search only if it shows a confirmed copy of the exported asset.

**Left.** A decoy that is exported or split at one of the first copy's versions can still mislead the search, unless that ledger holds the confirmed first copy.

**Tests.** `TestHolderOfAnActiveFirstCopyGetsAContradiction`, `TestDecoyAtAFormerHolderIsNoWitness`.

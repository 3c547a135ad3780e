# A key change or a decoy kept a holder from disputing its issuer

**Found by** an independent test of the core. In both cases an issuer had sold a receipt twice, and the first copy stayed clean although it was `ACTIVE`.

| Trigger | Cause | Fix |
|---|---|---|
| The holder replaced a replica's key. | It [rejects earlier witnesses](new-witness-under-replaced-keys.md), and the auditor took that as final. | The auditor then submits a new read. |
| A colluder first sent another asset under the ID. | The read returned that one. Its export also misled the search. | The read names both possible slots, each view counts, and a ledger with several assets is always read. |

**Left.** A decoy can still mislead the search once the first copy has left that ledger too.

**Test.** `TestHolderOfAnActiveFirstCopyGetsAContradiction`.

# Four more ways to hide a double export from the auditors

**Found by** an independent test of the core. In each, both copies stayed clean.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A colluder's evidence under the same ID and version | The first evidence ended the investigation. | Each author's is reported (B40). | `TestDoubleExportBecomesEvidence` |
| A backdated key change, told only to auditors | Their keyring rejected the statements. | The receiver's key changes are tried (B41). | The same |
| 64 decoy `Return`s | A search kept 64 moves per author. | Pages (B40) | `TestNothingHidesAVersionGap` |
| The liar reports 100 `Export`s from itself | False conflicts filled the queue. | Such observations are ignored, and a full queue drops no conflict. | `TestLedgerCannotInventConflictsWithItsOwnExports` |

For a colluder's invented observations, see [B93](b093-late-marks.md).

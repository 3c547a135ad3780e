# An unconfirmed receipt of a retired issuer stopped pruning

**Found by** a tester, on real replicas. A transfer was refused while the receipt's issuer was down, and the issuer was retired. The receipt's ledger then pruned nothing at its retention size.

**Cause.** An unconfirmed receipt pins its proof until a `Confirm`, which a retired issuer never sends.

**Fix.** Under rules version 3, a receipt that awaits only retired issuers has no pin (`maybeReleaseRecordPin`). The upgrade releases those of earlier seals.

**Cost.** A seal scans the table of receipts once.

**Test.** `TestReceiptThatAwaitsOnlyARetiredIssuerHasNoPin`.

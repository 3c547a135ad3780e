# B31: `reconcile` called an honest receipt a duplicate or void

**Found by** independent tests of histories and of retirement.

**Symptom.** After pruning it reported a duplicate, and after a retirement a void copy.

**Cause.** A settlement that the archive lacked counted as none. An unconfirmed receipt whose label named a retired ledger counted as void.

**Fix.** A pruned settlement is found in the destination's records. A receipt is void only if its issuer has not registered it.

**Tests.** `TestReconcileFindsAPrunedSettlement`, `TestRegisteredReceiptIsNotVoid`. Each fails with its part of the fix removed, and the bug's scripts no longer show it.

**Cost.** One query per suspected void copy.

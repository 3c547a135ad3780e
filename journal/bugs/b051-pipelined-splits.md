# B51: pipelined splits bypassed the memory limit

- **Found by** an independent test of the cross-ledger protocol.
- **Symptom.** A split that followed an unfinished transfer was saved during a shortage.
- **Cause.** An input that was not yet `ACTIVE` counted as no growth.
- **Fix.** A split's growth is read from its outputs, at each of its sources. An exported input that is not `ACTIVE` counts for every issuer. A retry of a decided order adds nothing.
- **Cost.** During a shortage, such an order with a spent input is shed instead of refused.
- **Tests.** `TestGrowthCoversInputsOfPendingOrders`.

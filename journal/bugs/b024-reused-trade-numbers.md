# A file with reused trade numbers sold an earlier file's receipt

Found by an independent test of the gateway. A sale of `T1#1` was replayed from the previous day, and the next line sold that day's receipt.

**Cause.** A fingerprint covers the text `T1#1`, and a replayed `SAVED` hid the failure of `T1` from later trades.

**Fix.** A replay also compares the stored order's inputs with the producers' outputs. A failure reaches all dependents. Stored fingerprints
are unchanged.

**Tests.** `TestWithLedger/reused_trade_IDs`.

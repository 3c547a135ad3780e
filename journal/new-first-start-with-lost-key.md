# A key that is lost before the first start halts its ledger (open)

**Found by:** an independent test of the fix for [B86](b086-reverted-and-adopted-directories.md).

**Symptom:** One replica of a new ledger never started, and its key was gone. The other three waited forever, and `ledger replace-key` refused. The ledger has no receipts.

**Cause:** Since that fix, a first start needs all three peers, and a key change needs a running ledger.

**Why it is open:** The three replicas cannot tell this case from `TestThreeRecreatedReplicasStartNoSecondChain`, in which the silent one has the only copy of a chain.
Starting them needs an outside statement, such as a replacement of the key that the authority signs. None was attempted.

**Test:** `TestFirstStartWithOneLostReplica` is expected to fail.

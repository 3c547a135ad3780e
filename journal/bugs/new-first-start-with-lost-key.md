# A key that is lost before the first start halted its ledger

**Found by:** an independent test of the fix for [B86](b086-reverted-and-adopted-directories.md).

**Symptom:** One replica of a new ledger never started, and its key was gone. The other three waited forever, and `ledger replace-key` refused. The ledger has no receipts.

**Cause:** Since that fix, a first start needs all three peers, and a key change needs a running ledger.

**Fix:** `replica confirm-first-start` lets the three start, and then the key can be replaced. It refuses a directory that has blocks or is recovering.

No automatic rule can do that. The three have the same disks and messages as in `TestThreeRecreatedReplicasStartNoSecondChain`, in which the silent one has the only copy of a chain.
It is a separate command, not a flag of `replica create`, so that a repeated provisioning script does not include it.

**Cost:** One manual step that release 9fe2ba7 did not need. An operator who confirms falsely causes B86's loss.

**Test:** `TestFirstStartWithOneLostReplica`.

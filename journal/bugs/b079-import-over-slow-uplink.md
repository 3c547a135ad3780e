# B79: an import over 1 Mbit/s did not finish

**Found by** an independent test with ordinary faults.

**Symptom.** The import timed out on every attempt.

**Cause.** gRPC's ping waited behind the upload, and its timeout of 3 s closed working connections. The importer also started six large batches at once, and the SDK
sends a slow request to all four replicas. That took longer than the batches' lifetime of 30 s, so they expired together.

**Fix.** A connection now closes only after 13 s without progress; upload progress is visible on Linux only. That alone issued 3,072 of 10,000 rows in three attempts.
The importer now starts with 64 KiB in flight, and adapts that to how long batches take. The first attempt then finished, in 195 s.

**Tests.** `TestOnlyAConnectionWithoutProgressIsStalled`, `TestImportFinishesOnEveryLink`.

**Cost.** One timer per connection, and about five more round trips until an import on a fast link has its full speed. A slow link still carries each batch several times.

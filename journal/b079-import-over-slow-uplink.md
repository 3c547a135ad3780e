# B79: an import over 1 Mbit/s does not finish (open)

**Found by** an independent test with ordinary faults.

**Symptom.** The import times out on every attempt.

**Cause.** In part, gRPC's ping waited behind the upload, and its timeout of 3 s closed working connections.

**Fix.** A connection now closes only after 13 s without progress; upload progress is visible on Linux only. No connection is closed any more, but three attempts still issued only 3,072 of 10,000 rows. The remaining cause is unknown.

**Tests.** `TestOnlyAConnectionWithoutProgressIsStalled` covers the part that is fixed. No project test shows the rest.

**Cost.** One timer per connection.

# A retirement failed after 64 unconfirmed round trips

**Found by** an independent test of the operator's tools. The command ended with "the registries still change", and a second run finished.

**Cause.** Each relayed `Export` released parked statements and took another scan, and the limit counted all scans.

**Fix.** The limit counts only successive scans that find nothing new. Each round trip still costs a scan. A dry run does not see those parked statements,
so it still lists a receipt that has left unconfirmed.

**Tests.** `TestRetirementFollowsManyUnconfirmedRoundTrips`. `TestRetirementEstimateOmitsAReceiptThatHasLeft` is expected to fail.

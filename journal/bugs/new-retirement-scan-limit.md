# A retirement failed after 64 unconfirmed round trips

**Found by** an independent test of the operator's tools. The command ended with "the registries still change", and a second run finished.

**Cause.** Each relayed `Export` released parked statements and took another scan, and the limit counted all scans.

**Fix.** The limit counts only successive scans that find nothing new. Each round trip still costs a scan. A dry run did not see those parked statements,
which is [fixed](new-dry-run-lists-departed-receipt.md) too.

**Tests.** `TestRetirementFollowsManyUnconfirmedRoundTrips`.

# B7: retiring a second ledger discarded the claims of the first

**Found by** an independent test of retirement. `retire F --claim` failed because G was dead too. `retire G` then gave F's metal to the seller.

**Cause.** Each run reclaims for all retired ledgers, but claims lived only in one process.

**Fix.** The profile keeps copies of the claims from before the seal until a run completes. A run in a profile that never had a ledger's claims leaves that
ledger's metal stranded, and says so. A claim that neither applies nor has been applied stops the run before its first `Reclaim`, and is named.

**Cost.** The authority's profile must be writable, and each claim takes one synced write. A late claim now gives exit code 1.

**Tests.** `TestRunForAnotherLedgerHasTheClaimsOrDefers`, `TestRetirementKeepsMetalForLaterClaims`, `TestRetirementStopsAtAClaimThatLacksAnEarlierTrade`, `TestRetirementNamesAClaimThatComesTooLate`.

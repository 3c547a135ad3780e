# One token's listings expired another's cursors

**Found by** a review of the gateway's limits. After 16 listings of holdings by any token, every earlier cursor got `cursor_expired`.

**Cause.** All tokens shared one least-recently-used cache.

**Fix.** It evicts from the token with the most lists, or the most items if those exceed their bound. The bounds are unchanged, so more tokens
than lists can still expire each other's cursors.

An independent test then found that idle tokens' finished lists stayed for good, and expired an active token's cursors. Finished and idle lists are now evicted first.

**Tests.** `TestListingsOfOneTokenExpireNoCursorOfAnother`, `TestFinishedOrAbandonedListingsExpireNoActiveCursor`.

These tests went with the mechanism: a cursor [no longer needs a kept list](../list-cursors.md).

# A revoked token's open requests still acted

Found by an independent test of the gateway. A sale that waited for a ledger was signed 10 s after the revocation, and a waiting feed
returned later events.

**Cause.** The token was checked once, before the body was read.

**Fix.** It is also checked after the body, at each use of a key, before an order is stored or sent, and before a read returns.

**Cost and limits.** A few `stat` calls per request of a limited token.

**Tests.** `TestWithLedger/revocation`.

# An order was refused with `issuer_unresponsive` during its issuer's leader change

**Found by** a tester, on real replicas. After 30 large local splits, a `fast` order was refused within a second while one replica of the issuer was paused.

**Cause.** Past the [limit of unconfirmed local orders](new-fast-sale-undone-by-retirement.md), the source rejected the order whether or not the issuer was unresponsive.

**Fix.** It rejects only if one of those issuers is. Otherwise the order stays undecided, and the client sends it again.
With all replicas of the issuer paused, the refusal took 10.3 s.

**Cost.** If the issuer acknowledges but never confirms, such an order expires.

**Test.** `TestFastOrderPastTheAncestorLimitAwaitsAResponsiveIssuer`.

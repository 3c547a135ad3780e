# B80: while one issuer was down, the SDK shed other issuers' orders

**Found by** an independent test of recorded histories, with lifetimes of 5 and 10 s.

**Cause.** The certified expiries of orders that waited for the issuer counted as latencies of their source and destination, which then seemed to have a queue.

**Fix.** A refusal as `expired` or `issuer_unresponsive` is measured only in the issuer's window.

**Cost.** If an overloaded source or destination makes orders expire, those expiries shed per issuer. Its saved orders still count for all routes.

**Test.** `TestExpiriesShedOnlyOrdersOfTheirIssuer`.

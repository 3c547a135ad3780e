# B80: while one issuer was down, the SDK shed other issuers' orders

**Found by** an independent test of recorded histories, with lifetimes of 5 and 10 s.

**Cause.** The certified expiries of orders that waited for the issuer counted as latencies of their source and destination, which then seemed to have a queue.

**Fix.** A refusal as `expired` or `issuer_unresponsive` is measured only in the issuer's window. The script then passed, but not on a busy machine: once the healthy orders
took over 0.36 s, the waiting ones again counted as a queue. A window now leaves out the orders that it shares with a ledger that has had no outcome for
0.5 s while it has had others, and the orders that are shed for that ledger. Deciding this at admission was tried first, and missed the first 1.6 s of an outage.

**Cost.** Six more counters per order. If an overloaded source or destination makes orders expire, those expiries shed per issuer. Its saved orders still count for all routes.

**Tests.** `TestExpiriesShedOnlyOrdersOfTheirIssuer`, `TestOrdersThatWaitForAnIssuerAreNoQueueAtOtherLedgers`.

## Baskets

A later tester got 600 healthy orders shed behind baskets whose second input's issuer was down, because a route named only the first input. An order with several sources or issuers now uses one of 251 further
windows in place of the issuer's, by a hash of those ledgers. Two sets can share one. Test: `TestExpiringBasketsDoNotShedOrdersOfTheirFirstInput`.

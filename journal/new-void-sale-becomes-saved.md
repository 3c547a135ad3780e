# A `PENDING` sale became `SAVED` when a retirement voided it

**Found by** an independent test of sales. While its issuer was down, a receipt passed through two ledgers and was sold at a third. The two were destroyed and retired.
The seller got the metal back, and `order status` then said `SAVED` for the first time.

**Cause.** The client accepted a parked `Settle` once each earlier ledger was acknowledged or faulty. A retired ledger counts as faulty, and its retirement is what loses its statements.

**Fix.** Such a `Settle` must be applied. A parked one counts only after a proven fault on the route, because a second copy stays parked, and only if no earlier ledger is retired.
After such a retirement, acknowledgements do not replace the issuer's answer either.

**Cost.** A valid sale with such a route is `PENDING` while its issuer is down, and once its outputs are spent and the issuer has pruned it. The void sale stays `PENDING`, because its destination has not refused it.

**Open.** If a ledger of the route is declared faulty before the retirement, the sale is `SAVED` in between, with tainted outputs.

**Test.** `TestRetirementOfAnEarlierLedgerDoesNotSaveAParkedSale`.

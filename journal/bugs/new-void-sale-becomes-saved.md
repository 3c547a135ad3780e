# A `PENDING` sale became `SAVED` when a retirement voided it

**Found by** an independent test of sales. While its issuer was down, a receipt passed through two ledgers and was sold at a third. The two were destroyed and retired.
The seller got the metal back, and `order status` then said `SAVED` for the first time.

**Cause.** The client accepted a parked `Settle` once each earlier ledger was acknowledged or faulty. A retired ledger counts as faulty, and its retirement is what loses its statements.

**Fix.** Such a `Settle` must be applied. After such a retirement, acknowledgements do not replace an issuer that is down.

That first left a valid sale `PENDING` for good once it was spent and pruned, because the issuer took the transit digests from its archive. The client now derives them from the signed order, and the issuer's state shows whether they are parked.

**Cost.** A valid sale with such a route is `PENDING` while its issuer is down. The void sale stays `PENDING`, because its destination has not refused it.

**Test.** `TestRetirementOfAnEarlierLedgerDoesNotSaveAParkedSale`.

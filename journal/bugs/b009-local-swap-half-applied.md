# B9: a retirement gave one party both sides of a swap

- **Found by** a review of the docs, and shown by an independent test of retirement.
- **Symptom.** A ledger saved a swap of two of its receipts while one issuer was down, and was destroyed. The retirement applied only the other issuer's half.
- **Cause.** A confirmed local input needed no confirmation, so one issuer never learned of the order.
- **Fix.** From rules version 3, an order that changes the owner of several issuers' metal waits for each of them, also inside one ledger
  (`ledger/local_sale.go`). It does so in every mode and under every policy.
- **Cost.** Such a sale takes a round trip to its issuers, and is refused while one of them is unresponsive.
- **Test.** Ledger script `local_sale`, `TestRetirementDoesNotHalfApplyAFastBasket`.

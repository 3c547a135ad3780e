# B52: a second issuer's receipts cut an honest issuer off

- **Found by** an independent test of the cross-ledger protocol.
- **Symptom.** A ledger dropped all of an honest issuer's deliveries, so its receipts could not leave.
- **Cause.** An issuer's quota was the free memory, which other issuers went on to use after it was limited.
- **Fix.** A limited issuer's quota no longer shrinks, unless all receipts together exceed the memory.
- **Cost.** The quota is not replicated. After a restart, a dishonest issuer can gain a sixteenth of the memory, up to half of it in all.
- **Tests.** `TestOnlyItsOwnGrowthMakesAnIssuerOversized`.

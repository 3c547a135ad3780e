# B17: two honest ledgers saved one receipt for two buyers

- **Found by** an independent test of the cross-ledger protocol.
- **Symptom.** A dishonest destination sold a receipt on and also returned it. The seller sold the restored copy inside the source, and both buyers had `SAVED`.
- **Cause.** `require_confirmed` exempted every local input, also an unconfirmed one.
- **Fix.** From rules version 3, an unconfirmed local input that changes its owner waits for its issuers (`ledger/local_sale.go`). That covers transfers and
  splits. An order that keeps the owner still needs no issuer, and its outputs stay unconfirmed.
- **Cost.** The resale of a receipt that was just returned, or came from an accepted source, waits for its issuers.
- **Tests.** Ledger scripts `returned_second_copy` and `local_sale`.

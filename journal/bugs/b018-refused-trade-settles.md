# A refused trade settled when its file was sent again

Found by an independent test of the gateway. `GET /orders/{id}` answered `REFUSED`, and the resent file then saved the sale.

**Cause.** A batch signed an expired trade anew unless its refusal had been reported under its key.

**Fix.** Signing anew is removed. Recording the lookup's answer would not suffice: feeds, the command line and the counterparty's gateway
also show a refusal.

**Cost and limits.** Orders that a crash left unsent are `REFUSED` if the file returns after their deadline.

**Tests.** `TestWithLedger/refusal_is_final`. It replaces `TestOnlyUnreportedExpiryIsRenewed`.

# A rejected order made a retirement omit a receipt or half-apply a swap

**Found by** an independent test of the operator's tools. Any participant could pair a real state's digest with another receipt ID.

**Cause.** The command rebuilt an `Export` from every archived order, matched its input by digest alone, and searched only for the newest order's ID.

**Fix.** It searches for every ID, requires the whole input to match, and indexes states by their own digests. There is no cost for orders.

**Test.** `TestRetirementIgnoresRejectedOrdersWithMismatchedInputs`.

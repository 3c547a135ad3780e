# B84: a retirement undid a saved sale that nobody claimed

**Found by** a review of the documented limits. A ledger saves a sale and is destroyed before any other ledger hears of the decision.

**Cause.** Clients reported `SAVED` on the destination's certificate alone. No rule of the retirement command can repair that: after the destruction, the
remaining ledgers are identical whether the destination saved or refused. `--undecided hold` only postpones the choice.

**Fix.** The SDK, and so the command line and the gateway, reports a sale as `SAVED` only once each issuer has committed the destination's messages up to the
settling block (`client/sale_delivery.go`). An issuer that has sealed the destination reports no applied messages and sends it no acknowledgement. So a retired
ledger that is cut off can no longer get such a sale reported either.

**Cost.** A sale's outcome waits for the hold of its `Settle` (100 to 400 ms), one commit at the issuer and a poll. This was not timed. While an issuer is down, a sale
of its metal inside a ledger settles, but is `PENDING`.

**Not covered.** A `fast` order at a ledger without `require_confirmed`, and a destination or client of an earlier release. Reads and feeds show a sale before it is `SAVED`.
A retired ledger that is cut off still gets `SAVED` for its own metal and for orders that keep the owner.

**Tests.** `TestSaleIsSavedOnlyOnceItsIssuerHasIt`, `TestSavedSaleSurvivesARetirementWithoutClaims`. They replace an expected failure that had no client.

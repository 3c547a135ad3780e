# The retry of a settled order got 503 while a source was down

**Found by** an independent test, by reading. A gateway restarts after it has bound a key but before it has the outcome. If the order has several
sources and one is down, the retry got "this attempt sent nothing", although the destination had saved the order.

**Cause.** `Submit` sends nothing unless all sources are ready, and the gateway took that error for the answer.

**Fix.** It then asks the destination for the outcome. **Cost.** If there is none, the 503 comes up to 10 s later.

**Test.** `TestRestartedGatewayWhileOneLedgerIsDown/retry_of_a_settled_order`.

# One large Export let a liar block its own retirement

**Found by** an independent test of the operator's tools. Every run failed after the seal, and no metal was reclaimed.

**Cause.** A channel accepts larger messages than a request, and the command reclaims nothing while a relay is outstanding.

**Fix.** The planner ignores a statement that fits no request, so its input returns to its owner. Only a dishonest ledger can produce one. A batch of relays ends before the statement that would exceed the limit.

**Test.** `TestRetirementSkipsAStatementThatFitsNoRequest`.

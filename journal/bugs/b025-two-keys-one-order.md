# Two idempotency keys shared one order

Found by an independent test of the gateway. Two trades with equal terms both got `SAVED` with one order ID.

**Cause.** An order has no nonce, so equal terms in one microsecond give one ID.

**Fix.** The SDK's build times are distinct within a process. The store refuses to bind a key to an order that it already has, which covers
several gateways; the caller then builds again.

**Cost and limits.** One more read per new key.

**Tests.** `TestTwoKeysNeverShareOneRequest`, `TestDeadlinesDifferWithinOneMicrosecond`.

# A trade that was entered again right after `REFUSED` was refused too

**Found by** an independent test of the clients: 80 of 90 retries with a paused source, and up to a tenth without a fault.

**Cause.** A client learns of a refusal from the destination, before the source has restored the inputs. The command line and the gateway then signed the `OUTGOING`
state, which no order can spend.

**Fix.** They search again until no input is `OUTGOING`. After 10 s they fail as `unavailable`, without having signed anything or used the idempotency key.

**Cost.** An order for a receipt with an open order waits up to 10 s, where it was refused at once.

**Tests.** `TestOutgoingStateIsNoInput`, `TestUserCommandsWhileLedgerIsDown`.

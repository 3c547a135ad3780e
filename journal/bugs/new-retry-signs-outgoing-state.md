# A trade that was entered again right after `REFUSED` was refused too

**Found by** an independent test of the clients: 80 of 90 retries with a paused source, and up to a tenth without a fault.

**Cause.** A client learns of a refusal from the destination, before the source has restored the inputs. The command line and the gateway then signed the `OUTGOING`
state, which no order can spend.

**Fix.** They search again for up to 5 s, until the input is restored to the same owner. Otherwise the order is refused, as before. The first version
of this fix took any later state, and an independent test had a split signed with the buyer's key.

**Cost.** An order for a receipt with an open order waits up to 5 s, where it was refused at once.

**Tests.** `TestOnlyARestoredStateReplacesAnOutgoingInput`, `TestUserCommandsWhileLedgerIsDown`.

# Orders were sent for 10 s to a ledger with two silent replicas

**Found by** an independent test of the gateway. The manual promises 5 s.

**Cause.** The other two replicas report that they are ready until they notice the silence, and two such answers were enough.

**Fix.** After a client's first check, three replicas must answer. The tester's script now sends its last order after 3.5 s.

**Cost.** A long-running client that reaches only two replicas of a healthy ledger sends it no order that would lock inputs elsewhere.

**Test.** `TestOrderIsNotSentWhileLedgerIsDown/two_silent_replicas`.

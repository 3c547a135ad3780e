# Retries used up the gateway's watches

Found by an independent test of the clients. After a pending file was sent 17 times, another sale's proof was not stored.

**Cause.** Each retry started another watch.

**Fix.** There is one watch per order. The proof of a stored order that is still `PENDING` gets 503.

**Tests.** `TestRetriesShareOneWatch`.

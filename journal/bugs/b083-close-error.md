# `Close` ended a call with the wrong error

Found by an independent test of the clients. `FindReceipts` returned `ErrTaintUnverified` after `Close`.

- **Cause:** The taint check took its canceled queries for silent ledgers.
- **Fix:** `newTaintError` returns `ErrClosed` for a closed client.
- **Cost:** None.
- **Test:** `TestTaintCheckOfClosedClientReturnsErrClosed`

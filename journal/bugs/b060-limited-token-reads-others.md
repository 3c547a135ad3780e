# A limited token read other owners' trades

Found by an independent test of the gateway. With an operator's certificate, a history gave a `--keys` token the order IDs of an import and
of later trades.

**Cause.** The gateway passed on all that its certificate may see.

**Fix.** For such a token, a history loses all order IDs and regains its own from its feeds, as a participant's does. Another owner's
receipt has no `open_order_id`.

**Tests.** `TestWithLedger/limited_history`.

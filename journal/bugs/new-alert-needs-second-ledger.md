# A feed omitted taint alerts while only the controller answered

Found by an independent test of the clients. Holdings showed the taint, but no `tainted` event arrived.

**Cause.** `ReadAlerts` discarded holdings that came with `ErrTaintUnverified`.

**Fix.** It uses them.

**Tests.** `TestAlertNeedsOnlyTheController`.

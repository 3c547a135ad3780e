# An outage made issuances and endorsements REFUSED

Found by an independent test of the clients. An issuance to a ledger that was down used up its key, and a bulk endorsement reported a
timeout as a refusal.

**Cause.** `CheckRoute` skipped a decider that is also the source, and the endorser took every error for a refusal.

**Fix.** `CheckRoute` always checks the decider. An endorsement that fails for an outage or overload is `PENDING`.

**Tests.** `TestOutageRefusesNothing`.

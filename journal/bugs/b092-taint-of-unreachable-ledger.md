# B92: a read looked verified while the ledgers with the evidence were unreachable

**Found by** a review of the documented limits. On real processes, a transfer's outcome had no mark while one of three ledgers was killed.

**Cause.** One report from any ledger but the controller counted as proof that no evidence exists. Histories and warrant searches also lacked the taint that the client
had verified, and a new client's first feed page could precede the first reports.

**Fix.** No client can see evidence that it cannot reach, so the answer now says so: a live view has `IsTaintUnverified` unless every ledger that is neither faulty nor
retired has reported within 3.5 s. It is a field and no error, because otherwise one silent ledger would fail every read in the network. All events get the known taint in one place.
`ExportProof` calls a controller dishonest only if it is proven faulty; an honest one may still lack the evidence, which gives `ErrUnavailable`.

**Cost.** While any ledger is down, every live receipt has the mark. A client's first verified read or outcome waits 1.5 s instead of 0.3 s for a ledger that is silent.

**Tests.** `TestTaintIsUnverifiedWhileAnyLedgerIsUnreachable`, `TestEveryViewHasTaintThatControllerOmits`, `TestSearchWhileAnEarlierControllerIsDown`.

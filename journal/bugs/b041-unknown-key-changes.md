# B41: a key change that auditors lacked hid lies and caused false challenges

**Found by** independent tests of detection and of retirement. A liar withheld its key change from auditors, and its double export stayed unmarked.
A retired ledger's key change made a new auditor challenge honest ledgers.

**Cause.** An auditor learned a ledger's keys only from that ledger, and silently skipped each statement that did not verify.

**Fix.** It fetches the author's key changes from the replica that listed the statement, and keeps them with that statement, because a liar can tell
each party of different ones. A statement that still fails is logged and counted, and the investigation is repeated. Retired exporters are skipped.

**Cost.** One more query per replica and author in that case. Replicas of 9fe2ba7 do not answer it.

**Tests.** `TestDoubleExportBecomesEvidence`, `TestArrivalUnderUnknownKeysCausesNoChallenge`.
Seeds draw a lie after a key change. They cannot withhold that change, because the simulator runs no real auditor.

# False statements in the console after a retirement or a lost quorum

An independent test in a browser found false warnings, owners, totals and rates. Pages took the manifest's ledgers for the remaining ones,
and learned of outages from the incident list, which two replicas can still answer.

Every page now also polls the status, which has the quorums and the retired ledgers. A list is loaded again while it has a failure that the
status does not explain, and three times in the minute after an incident. A receipt that ended at a retired ledger shows no last owner. A
graph that does not fit becomes a table. Cost: one status query per open tab every 2 s, and a tab's first page waits for it.

Tests: `webtest/outage.test.js`, and the wide label in `webtest/label.test.js`.

# B43: a liar got an honest ledger disputed

**Found by** an independent test of labels and detection. The liar sent a receipt back before it had left, and the honest ledger could not answer the challenge.

**Cause.** The search for the arrival started at the first export, but an `Export` can wait for two hours before it settles.

**Fix.** The search and its test of coverage go back that far. It continues past an arrival that is too large to submit, and auditors are shown such an arrival.

**Cost.** A search that finds nothing since the first export reads two more hours of that receipt's blocks.

**Test.** `TestAnswerShowsAnArrivalThatPrecedesTheFirstExport`.

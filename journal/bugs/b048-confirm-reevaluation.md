# B48: confirmations of unrelated digests stalled a ledger

- **Found by** an independent test of labels and detection.
- **Symptom.** 40,000 `Confirm`s for a waiting basket delayed another owner's transfer by 41 s.
- **Cause.** Each new digest counted as a confirmation, and caused an evaluation of the whole order.
- **Fix.** A waiting order also stores one confirmation that it really lacks, and is not evaluated before that one arrives. Evaluations count toward the block's budget.
- **Cost.** About 35 bytes per waiting order.
- **Tests.** `TestUnrelatedConfirmsCauseNoEvaluation`, with the planted bug `any_confirm_causes_an_evaluation`.

# A contradiction raised no alert after an earlier dispute had ended

**Found by** an independent test of the `Contradiction` request.

**Cause.** Alert readers tell two disputes apart by the height of the challenge, which a contradiction lacked.

**Fix.** It reports the highest height. Cost: an alert repeats once if a contradiction arrives during a challenge's dispute.

**Test.** Each `submit-contradiction` in the ledger scripts checks that height.

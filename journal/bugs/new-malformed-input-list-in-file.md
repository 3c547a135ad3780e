# A trade file with a malformed list of receipts was partly executed

**Found by** an independent test of trade files.

**Symptom.** A line that repeated a receipt, or merged a single one, failed only when its turn came, after other trades were signed.

**Cause.** The check of the whole file did not include these two rules.

**Fix.** `CheckSyntax` has both.

**Test.** `TestCheckSyntaxRejectsMalformedInputLists`.

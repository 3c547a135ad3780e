# B94: the command line signs a repeated sale with the first buyer's key (open)

**Found by** a review of the manual.

**Symptom.** In a profile with several keys, a second `transfer --to-owner` without `--from-owner` is `SAVED`, and takes the first buyer's receipt.

**Cause.** The command line sets the wallet's `InfersSeller`.

**State.** Not yet attempted. The fix is the gateway's rule, which breaks scripts that omit the flag.

**Test.** `TestRepeatedSaleIsNotSignedWithTheBuyersKey` shows it on real processes, and is expected to fail.

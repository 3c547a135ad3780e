# B94: the command line signed a repeated sale with the first buyer's key

**Found by** a review of the manual.

**Symptom.** In a profile with several keys, a second `transfer --to-owner` without `--from-owner` was `SAVED`, and took the first buyer's receipt.
`merge` and `order sign --yes` did the same.

**Cause.** The command line was exempt from the gateway's rule that a sale names its seller.

**Fix.** The exemption is gone.

**Test.** `TestRepeatedSaleIsNotSignedWithTheBuyersKey`, on real processes.

**Cost.** Scripts that sell from a profile with several keys must add `--from-owner`, or `--key` to `order sign`.

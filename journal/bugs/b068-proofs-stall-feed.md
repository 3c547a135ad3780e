# B68: anyone's proof exports stalled the owner's feed

**Found by** an independent check of histories.

**Symptom.** After many certified reads of a receipt, its owner's feed made no progress.

**Cause.** Each read's block was indexed under the owner, although no feed has that event.

**Fix.** A certified read adds no owner key. Blocks that are already indexed keep theirs.

**Tests.** `TestCertifiedReadIsNoOwnerActivity`.

**Cost.** None.

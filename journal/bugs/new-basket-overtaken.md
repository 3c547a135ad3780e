# A later line overtook a waiting basket

Found by an independent test of the clients. A sale of one receipt settled before an earlier line that also waited for another receipt.

**Cause.** The linker compared only the seller.

**Fix.** A trade waits for its predecessor in each receipt's trail, unless the trails disagree.

**Tests.** `TestWaitingBasketIsNotOvertaken`.

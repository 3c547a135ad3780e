# B98: a dishonest ledger omits a colluder, or both settles and returns an order

**Found by** a review of the journal and the docs. **Not changed.**

No honest party sees a hop between two colluders, so the runs with and without it give all of them the same messages. No rule can keep a ledger
from signing two statements either. The label names the liar, and the two statements are evidence. The avoidable parts were a sale of the
returned copy (B17) and the hiding of that evidence (B39, B40).

An independent check, by reading, found one exception: an honest issuer sees every hop of a copy that it confirms. The second colluder may then drop
the first by an ordinary endorsement, so the graph is the same and only `removed` lacks it. An issuer could repair that only by keeping a label for
each of its receipts, which was not tried. The ledger script `lies_under_require_confirmed` shows both lies.

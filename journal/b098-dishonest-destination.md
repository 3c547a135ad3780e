# B98: a dishonest ledger omits a colluder, or both settles and returns an order

**Found by** a review of the journal and the docs. **Not changed.**

No honest party sees a hop between two colluders, so the runs with and without it give all of them the same messages. No rule can keep a ledger
from signing two statements either. The label names the liar, and the two statements are evidence. The avoidable parts were a sale of the
returned copy (B17) and the hiding of that evidence (B39, B40). This argument has had no independent check.

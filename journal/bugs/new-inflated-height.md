# One header with a huge height turned off fork detection

**Found by** an independent test of the core. After one header of height 2^40, the liar's fork at its real heights stayed unmarked, and `reconcile` timed out.

**Cause.** Replicas gossiped only the highest header of each ledger.

**Fix.** A delivery with new batches under a header below the chain restarts the chain. A head that an unlinked header replaces within four rounds is still sent to
all ledgers, one per round, and they compare it with their archives. `reconcile` waits for no height above a ledger's current one.

**Cost.** Up to one more gossip message per peer and second. A summary with such a segment lacks the receiver's own certificate, so it no longer counts as an answer.

**Left.** Each replica queues 64 replaced heads per ledger, so a flood of inflated headers still hides one. The liar has a simpler way that no comparison can close: it gives its branches
disjoint heights and no links, as an idle honest ledger does. Any double spend in that fork is still evidence.

**Tests.** `TestInflatedHeightHidesNoLaterFork`, `TestRepeatedInflatedHeightHidesNoFork`, `TestSummaryWithAnotherSegmentIsNoAnswer`.

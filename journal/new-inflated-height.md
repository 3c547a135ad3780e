# One header with a huge height turned off fork detection

**Found by** an independent test of the core. After one header of height 2^40, the liar's fork at its real heights stayed unmarked, and `reconcile` timed out.

**Cause.** Replicas gossiped only the highest header of each ledger.

**Fix.** A delivery with new batches under a header below the chain restarts the chain.

**Not fixed.** `reconcile` still waits for the liar to reach that height. A liar that follows each branch at once with another inflated header
can still keep the fork's headers from being compared.

**Test.** `TestInflatedHeightHidesNoLaterFork`. `TestRepeatedInflatedHeightHidesNoFork` is expected to fail.

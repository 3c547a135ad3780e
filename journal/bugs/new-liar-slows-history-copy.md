# One lying peer slowed a history copy, or multiplied its memory

**Found by:** an independent test of the core.

**Symptom:** A source that sent correct responses ever later made a copy of 1 s take over a minute. One that padded them raised the replica's memory from 229
MiB to 1 GiB.

**Cause:** The backfill kept any source whose responses were complete, and its timeout followed that source's delay. Kept entries and chunks aliased their
frames.

**Fix:** Each round's source is the peer that was fastest in its last round. Old measurements decay, so every peer is tried again. Kept entries and chunks are
copied.

**Cost:** One copy of the transferred bytes, and an occasional timeout on a peer that is down.

**Test:** `TestSlowSourceIsReplaced`, `TestPaddingOfResponsesIsNotRetained`.

# False digests slowed the history copy

**Found by:** an independent test of the fix for [a slow source](new-liar-slows-history-copy.md).

**Symptom:** With one lying peer, 67 MiB of history were not copied after 120 s, instead of in 1 s.

**Cause:** Any peer that claimed more digests made an honest source count as the slowest, and the next index followed whatever its record. In its turn, the liar
got 16 s by sending one fragment. A unit test showed a second way: one early digest ended each round after a single entry.

**Fix:** A full response is never too short, and every successful round selects the fastest source. A partly confirmed response waits for the third peer
until the timeout. Rounds with one source use the same selection.

**Cost:** Up to one timeout where the peers' forms differ and the third peer is down.

**Test:** `TestSurplusDigestsDoNotReplaceHonestSource`, `TestEarlyShortDigestsDoNotShortenRounds`, `TestHistoryIsCopyingUntilSingleSourceHasSentIt/lying_peer`.

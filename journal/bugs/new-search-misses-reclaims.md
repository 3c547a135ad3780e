# A search missed reclaims beyond the history limit

**Found by** a review of the callers of `readHistory`.

**Symptom.** If the IDs of one search had 100,000 events at an issuer, some reclaimed ones were reported as `MOVED` or unknown, without `reclaimed_as`.

**Cause.** The search took a truncated history for a complete one.

**Fix.** It then reads each half of the IDs separately (`readReclaims`).

**Test.** `TestSearchFindsReclaimsBeyondTheHistoryLimit`.

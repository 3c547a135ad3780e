# A copy from before the upgrade passed for proven

**Found by:** an independent test of the fix for [marks that are overwritten in place](new-mark-overwritten-in-place.md).

**Symptom:** Copies that were taken under 9fe2ba7 were put back after the upgrade, with `rsync` and `cp`. The ledger was ready on either binary, and saved a
second sale of one receipt.

**Cause:** That release's marks have no stamp and must be accepted, and the upgrade kept `ANCHOR`. So the old mark matched forever.

**Fix:** The first write of a mark without a stamp replaces `ANCHOR`. No earlier copy of the mark matches it afterwards.

**Cost:** A few syncs at the first start.

**Test:** `TestUnstampedMarkIsAcceptedOnlyUntilFirstWrite`.

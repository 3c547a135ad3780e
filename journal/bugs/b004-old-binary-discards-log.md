# B4: an old binary discarded an upgraded log

**Found by:** an independent test of the operator's tools.

**Symptom:** Starting b3ceb6e once on four upgraded directories removed their latest saved orders.

**Cause:** The newer release kept appending to a segment of format 1. The old one checks only that segment's version, and took the newer records for damage.

**Fix:** The format version is 3, and rises with the execution rules. `Open` starts a segment of the current version before it writes a record, so both earlier
releases refuse the directory before they change the log. They still remove leftover temporary files first, as every start does. This release checks the version
before any change. The mark keeps version 2, so a replica can still return to 9fe2ba7 on an empty directory.

**Failed attempt:** An ordinary rollover in `Open` wrote the synced position twice, the second time ahead of the log. The test's power losses found that.

**Cost:** One extra segment at the first start.

**Test:** `TestOpenStartsSegmentThatEarlierReleasesRefuse`, `TestOpenRefusesLaterFormatWithoutChange`.

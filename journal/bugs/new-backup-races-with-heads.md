# A backup could take a replaced HEADS for a damaged one

**Found by** a review. It was not shown on real processes.

**Cause.** `readFile` opened a file once for its size and again for its contents. If a running replica replaced it with a longer one in between, the read was truncated.
The backup read `HEADS` a second time, and failed if that happened again.

**Fix.** `readFile` uses one handle, and the second read is gone. **Cost.** None.

**Test.** `TestBackupOverlapsReplacementsOfHeads`.

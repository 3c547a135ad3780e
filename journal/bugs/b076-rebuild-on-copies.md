# B76: the rebuild on copies left the ledger halted

**Found by:** an independent test of the operator's tools.

**Symptom:** `replica adopt` refused both rebuilt directories if the lost replicas' marks had a lock that the intact replicas lacked.

**Cause:** The adoption required the directory to reach the mark's lock, although a rebuild moves above all views of that lock.

**Fix:** If the directory was rebuilt in a view above the mark's, it must only reach the mark's committed height, as in a rebuild on attached volumes.

**Cost:** None.

**Test:** `TestAdoptionOfRebuiltCopyNeedsOnlyCommittedHeight`.

## An intact replica that is one block behind

In about 180 rebuilds, `adopt` twice refused a directory that ended one block too early. In step 1, which makes the script exit with 2, the killed replica had reported a height that its log did not have yet.
In step 3, one directory ended below the height that `rebuild` had printed. The ledger became ready without its adoption. Both refusals are safe.

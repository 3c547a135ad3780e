# An old directory passed for proven if its mark was overwritten in place

**Found by:** an independent test of the operator's tools.

**Symptom:** After `rsync` of old data and a plain `cp` of the old marks, the ledger was ready, and saved a second sale of one receipt.

**Cause:** `rsync` skips the unchanged `ANCHOR`, and an overwrite in place neither changes the mark's inode nor sets its mtime back.

**Fix:** Each write of the mark includes an upper bound of the ctime that it sets, 500 ms ahead. A later ctime makes the directory unproven. Renewing `ANCHOR`
periodically would have left the whole period undetected.

**Cost:** One `fstat` per block. If a power loss during a write keeps the mark's new ctime but not its contents, that replica recovers needlessly.

**Test:** `TestMarkBindingDetectsCopies/mark_overwritten`.

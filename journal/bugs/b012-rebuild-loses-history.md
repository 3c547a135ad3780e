# B12: a rebuild deleted intact archives

**Found by:** an independent test of the operator's tools.

**Symptom:** `replica rebuild` copied an intact replica that prunes over two lost ones that still had their archive volumes. One copy of the history remained.

**Cause:** `CloneTo` emptied both volumes of its target first, and had one source.

**Fix:** A lost replica keeps its archive, and gets each intact file of the four directories that adds history to it. Nothing is replaced before every copy is
verified. An archive that is ahead of both intact directories proves that they are not the latest, so the rebuild refuses.

**Cost:** The rebuild reads the kept archives, and needs room for the old and the new snapshot at once.

**Test:** `TestRebuildKeepsHistoryOfEveryDisk`, `TestRebuildRefusesArchiveAheadOfIntactDisks`.

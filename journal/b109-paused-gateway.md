# One paused gateway blocks the others (open)

Found by a review of the docs. While the gateway that holds the order store is paused, the others answer operations with a key with 503.

**Cause.** Pebble allows one process, and a paused process keeps its lock.

**Not fixed.** A lease is unsafe: the holder can resume between its check and its next write or deletion in the database's directory.
A safe takeover needs a fenced copy of the database in a new directory, and earlier releases would still open the stale one. That design
was considered, but not built. Ending the paused process lets another take over.

**Test.** `TestPausedLockHolderDoesNotBlockOtherStores`, expected to fail.

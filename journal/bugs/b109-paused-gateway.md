# One paused gateway blocks the others (open)

Found by a review of the docs. While the gateway that holds the order store is paused, the others answer operations with a key with 503.

**Cause.** Pebble allows one process, and a paused process keeps its lock.

**Failed attempt.** A prototype opened the database without the lock while its holder was idle. The holder then resumed, and both bound one key, each to its own order.
The next flush ended the process, because the other had removed a log file. A lease cannot prevent that: the holder can pause between its check and its write.

A safe takeover needs a fenced copy of the database in a new directory, and a check of the fence after each write. That was not built. Ending the paused process lets another take over.

**Test.** `TestPausedLockHolderDoesNotBlockOtherStores`, expected to fail.

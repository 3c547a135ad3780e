# A gateway hung on a full or stalled disk

Found by an independent test with disk and process faults. Requests ignored their timeouts, SIGTERM did not stop the process, and `/ready`
hung or stayed 200.

**Cause.** The store was opened under a mutex while Pebble repeated a failing flush, commits took no context, and the health check only
read.

**Fix.** Opening, commands and closing run in goroutines that callers abandon at their timeouts. A failed flush fails the waiting callers,
while the open continues until there is space. The health check commits.

**Cost and limits.** One goroutine per command, and up to one commit a second for `/ready`.

**Tests.** `TestStalledSyncEndsCommandsAtTheirTimeouts`, `TestOpenOnFullDiskFailsUntilSpaceIsFree`.

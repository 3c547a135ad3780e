package auditor

import "github.com/tevora-clearing/tessera/receipt"

// maybeDetachSpan needs the mutex. A span from a checkpoint lacks the moves between that checkpoint and the
// start, so a new move would break its path. It therefore waits in oldPaths, where the backfill adds those moves.
func (t *pathTracker) maybeDetachSpan(key uint64, id receipt.ID) {
	if t.resumedKeys == nil || t.resumedKeys[key] || len(t.resumedKeys) >= t.spans.capacity {
		return
	}
	t.resumedKeys[key] = true
	span, found := t.spans.getValue(key)
	if !found {
		return
	}
	t.spans.deleteKey(key)
	detached := path{pathSpan: span}
	old, found := t.oldPaths[id]
	if found {
		detached, _ = t.joinPaths(old, detached)
	}
	t.oldPaths[id] = detached
}

// resumeBrokenPath makes the first joinOldPaths add imbalance to the path of id. It must precede all new moves.
func (t *pathTracker) resumeBrokenPath(id receipt.ID, imbalance uint64) {
	t.maybeDetachSpan(t.seed.hashBytes(id[:]), id)
	old, found := t.oldPaths[id]
	if found {
		t.oldPaths[id] = path{old.pathSpan, old.imbalance + imbalance}
	}
}

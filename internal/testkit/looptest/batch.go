package looptest

import (
	"runtime"
	"testing"
	"weak"
)

// ExpectBatchReleased passes handle a copy of entry that is part of a large buffer, and fails t if that stays reachable.
func ExpectBatchReleased(t *testing.T, entry []byte, handle func(entry []byte)) {
	t.Helper()
	batch := append(make([]byte, 0, 1<<20), entry...)
	reference := weak.Make(&batch[0])
	handle(batch)
	runtime.GC()
	if reference.Value() != nil {
		t.Errorf("an entry of %d bytes retains its batch of 1 MiB", len(entry))
	}
}

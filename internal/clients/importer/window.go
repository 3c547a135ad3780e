package importer

import (
	"sync"
	"time"
)

const (
	minWindowBytes     = 8 << 10
	initialWindowBytes = 64 << 10
	// The window grows while batches take less than fastBatchDuration, and shrinks after one that exceeds slowBatchDuration.
	fastBatchDuration = 1500 * time.Millisecond
	slowBatchDuration = 4 * time.Second
)

// uploadWindow bounds the bytes of the unfinished batches to what the link carries in a few seconds. A batch's
// deadline runs while it is uploaded, so on a slow link concurrent batches would all expire. It is safe for concurrent use.
type uploadWindow struct {
	released              *sync.Cond
	limitBytes, usedBytes int
}

func newUploadWindow() *uploadWindow {
	return &uploadWindow{released: sync.NewCond(new(sync.Mutex)), limitBytes: initialWindowBytes}
}

// waitForSpace returns the free bytes, once they are enough for a batch of useful size.
func (w *uploadWindow) waitForSpace() (freeBytes int) {
	w.released.L.Lock()
	defer w.released.L.Unlock()
	for w.limitBytes-w.usedBytes < min(w.limitBytes/2, maxBatchBytes) {
		w.released.Wait()
	}
	return w.limitBytes - w.usedBytes
}

func (w *uploadWindow) addBatch(sizeBytes int) {
	w.released.L.Lock()
	defer w.released.L.Unlock()
	w.usedBytes += sizeBytes
}

func (w *uploadWindow) removeBatch(sizeBytes int, duration time.Duration) {
	w.released.L.Lock()
	defer w.released.L.Unlock()
	w.usedBytes -= sizeBytes
	if duration < fastBatchDuration {
		w.limitBytes = min(w.limitBytes+sizeBytes, maxBatchesInFlight*maxBatchBytes)
	} else if duration > slowBatchDuration {
		w.limitBytes = max(w.limitBytes/2, minWindowBytes)
	}
	w.released.Signal()
}

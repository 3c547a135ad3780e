package tracking

import "time"

const (
	// The sizes of a ReadWindow, in receipt IDs.
	initialReadWindow = 1024
	minReadWindow     = 128
	// maxReadQueueDelay is the time for which the answers in flight may occupy the link, beyond
	// two round trips. Readiness checks and fault reports wait behind them.
	maxReadQueueDelay = 500 * time.Millisecond
	// maxReadWindowGrowth bounds the window as a multiple of the IDs that were in flight.
	maxReadWindowGrowth = 4
)

// ReadWindow bounds the receipt IDs whose views a session awaits, by the rate at which views arrive.
// The zero value is ready for use.
type ReadWindow struct {
	// InFlightCount is the number of IDs in unfinished batches.
	InFlightCount int
	size          int
}

func (w *ReadWindow) getSize() int {
	if w.size == 0 {
		return initialReadWindow
	}
	return w.size
}

// GetFreeCount returns how many more IDs may be sent.
func (w *ReadWindow) GetFreeCount() int { return max(w.getSize()-w.InFlightCount, 0) }

// AddSample records the latency of a batch. inFlightCount is InFlightCount just after it was sent.
func (w *ReadWindow) AddSample(inFlightCount int, latency, roundTrip time.Duration) {
	target := maxReadQueueDelay + 2*roundTrip
	estimate := int(time.Duration(inFlightCount) * target / max(latency, target/maxReadWindowGrowth))
	if latency <= target {
		w.size = max(w.getSize(), estimate)
	} else {
		w.size = max(minReadWindow, estimate)
	}
}

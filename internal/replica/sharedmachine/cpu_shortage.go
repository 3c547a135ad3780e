package sharedmachine

import (
	"sync"
	"time"
)

// A saturated machine has a fifth of its time idle while it waits for a disk (journal/write-bandwidth.md).
const (
	// ShortageIdleRatio is the idle ratio of CPU time below which slow syncs do not indicate a congested disk.
	ShortageIdleRatio = 0.15
	// BusyIdleRatio is the one below which bursts of parallel work wait for cores.
	BusyIdleRatio = 0.3
)

// NewShortageDetector returns a function that reports whether the idle ratio of the machine's
// CPU time is known to be below maxIdleRatio. It is safe for concurrent use.
func NewShortageDetector() func(maxIdleRatio float64) bool {
	var mutex sync.Mutex
	sampler := idleSampler{readTimes: ReadCPUTimes}
	return func(maxIdleRatio float64) bool {
		mutex.Lock()
		defer mutex.Unlock()
		idleRatio := sampler.getIdleRatio(time.Now())
		return idleRatio > 0 && idleRatio < maxIdleRatio
	}
}

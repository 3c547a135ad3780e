package sharedmachine

import "time"

// shortageIdleRatio is the idle ratio of CPU time below which slow syncs do not indicate a congested disk.
// A saturated machine has a fifth of its time idle while it waits for one (journal/write-bandwidth.md).
const shortageIdleRatio = 0.15

// NewShortageDetector returns a function that reports whether the machine is known to be
// short of CPU time. One goroutine at a time may call it.
func NewShortageDetector() func() bool {
	sampler := idleSampler{readTimes: ReadCPUTimes}
	return func() bool {
		idleRatio := sampler.getIdleRatio(time.Now())
		return idleRatio > 0 && idleRatio < shortageIdleRatio
	}
}

package sharedmachine

import "time"

// shortageIdleRatio is the idle ratio of CPU time below which background work delays other replicas.
const shortageIdleRatio = 0.25

// NewShortageDetector returns a function that reports whether the machine is known to be
// short of CPU time. One goroutine at a time may call it.
func NewShortageDetector() func() bool {
	sampler := idleSampler{readTimes: readCPUTimes}
	return func() bool {
		idleRatio := sampler.getIdleRatio(time.Now())
		return idleRatio > 0 && idleRatio < shortageIdleRatio
	}
}

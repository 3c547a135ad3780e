package transport

import (
	"sync"
	"time"
)

// After a commit, a busy leader sends a delivery to most other ledgers. The first maxInlineBurstCount
// frames of each burstDuration cover the commit of a quiet one, which is not worth a thread's wake-up.
const (
	maxInlineBurstCount = 4
	burstDuration       = 2 * time.Millisecond
)

// burstCounter counts the recent frames to other ledgers. It is safe for concurrent use.
type burstCounter struct {
	mutex      sync.Mutex
	startTime  time.Time
	frameCount int
}

// addFrame reports whether the frame is among the first of its burst.
func (b *burstCounter) addFrame(now time.Time) (isInline bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.Sub(b.startTime) >= burstDuration {
		b.startTime, b.frameCount = now, 0
	}
	b.frameCount++
	return b.frameCount <= maxInlineBurstCount
}

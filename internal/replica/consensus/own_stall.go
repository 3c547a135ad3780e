package consensus

import "time"

// Replicas can share a machine or a storage system. When that stalls, the replicas that are in
// a sync seem to have failed to those that are not. So a replica syncs its own disk before it
// acts on a missed deadline, and then allows its peers a multiple of its own recent stalls.
const (
	stallMultiple = 2
	// probeLeadTime is how long before the deadline that sync starts, so that a fast one delays no timeout.
	probeLeadTime = 100 * time.Millisecond
	// maxStallSample keeps a replica that was paused from tolerating a failed leader for long.
	maxStallSample = time.Second
	// stallMemory is the time in which a stall is forgotten.
	stallMemory = 10 * time.Second
)

// stallRecord is the longest recent time by which the Core was called later than it had asked.
type stallRecord struct{ duration, recordedAt time.Duration }

func (s *stallRecord) getDuration(now time.Duration) time.Duration {
	return decayLinearly(s.duration, now-s.recordedAt, stallMemory)
}

func (s *stallRecord) addSample(now, lateness time.Duration) {
	if lateness > s.getDuration(now) {
		*s = stallRecord{min(lateness, maxStallSample), now}
	}
}

func (c *Core) hasProbedFor(deadline time.Duration) bool {
	return c.round.probedAt >= deadline-probeLeadTime
}

// getConfirmationTime returns when confirmTimeout takes its next step for deadline.
func (c *Core) getConfirmationTime(deadline time.Duration) time.Duration {
	if !c.hasProbedFor(deadline) {
		return deadline - probeLeadTime
	}
	if c.timers.elapsed == c.round.probedAt {
		return c.timers.elapsed + time.Microsecond // The lateness of that Tick is the duration of the probe.
	}
	return max(deadline, c.round.probedAt+stallMultiple*c.timers.stall.getDuration(c.round.probedAt))
}

// confirmTimeout probes the disk shortly before deadline, and reports whether deadline and the allowance have passed.
func (c *Core) confirmTimeout(deadline time.Duration) bool {
	isDue := c.timers.elapsed >= c.getConfirmationTime(deadline)
	if isDue && !c.hasProbedFor(deadline) {
		c.round.probedAt = c.timers.elapsed
		c.syncState()
		return false
	}
	return isDue
}

package sharedmachine

import "time"

// idleSampleInterval spans several blocks, whose work comes in bursts.
const idleSampleInterval = 500 * time.Millisecond

// cpuTimes are cumulative seconds of the CPUs that the process may use. Time that
// a hypervisor took from a running CPU is in neither field.
type cpuTimes struct{ busySeconds, idleSeconds float64 }

// idleSampler measures how much CPU time is left for more blocks. See journal/pacing.md.
type idleSampler struct {
	// readTimes returns zero times if they are unknown.
	readTimes  func() cpuTimes
	sampleTime time.Time
	sample     cpuTimes
	idleRatio  float64
}

// getIdleRatio returns a moving average of the idle ratio of CPU time, or 0 if that is unknown.
func (s *idleSampler) getIdleRatio(now time.Time) float64 {
	if now.Sub(s.sampleTime) < idleSampleInterval {
		return s.idleRatio
	}
	previous, isFirst, ratio := s.sample, s.sampleTime.IsZero(), 0.0
	s.sampleTime, s.sample = now, s.readTimes()
	if busy, idle := s.sample.busySeconds-previous.busySeconds, s.sample.idleSeconds-previous.idleSeconds; busy >= 0 && idle > 0 {
		ratio = idle / (busy + idle)
	}
	if isFirst {
		s.idleRatio = ratio
	}
	s.idleRatio = (s.idleRatio + ratio) / 2
	return s.idleRatio
}

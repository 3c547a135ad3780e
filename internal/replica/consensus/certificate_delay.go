package consensus

import (
	"slices"
	"time"
)

// A leader on a slower machine limits the ledger's rate, although its rounds stay within twice a follower's own time.
// Its followers then vote early, and wait for its execution. So a follower with idle CPU time compares the wait for a large
// block's certificate with its own execution of that block. A saturated leader that is as fast needs less than one
// execution more, because its own starts before the proposal arrives.
const (
	minCertificateTolerance = 10 * time.Millisecond
	// lateCertificatePeriod is how long at least two certificates in three must be late.
	lateCertificatePeriod = 3 * time.Second
	// toleranceDecayBlocks is the number of punctual blocks in which learnedTolerance falls to a third.
	toleranceDecayBlocks = 1024
)

type certificateDelays struct {
	// lateTime rises with each late certificate, and falls twice as fast with each other one.
	lateTime time.Duration
	// excess averages by how much they were late. learnedTolerance covers that
	// of a replaced leader, because its successor may be no faster.
	excess, learnedTolerance time.Duration
}

// monitorCertificate evaluates the block that is being committed, interval after its parent. s is its slot, or nil.
func (c *Core) monitorCertificate(s *slot, executionTime, interval time.Duration) {
	d := &c.monitor.certificates
	if s == nil || !s.isTimed || !c.hasSigned(&s.votes) || !c.isLarge(s.block) || !c.application.HasIdleCPU() {
		d.lateTime = max(d.lateTime-2*interval, 0)
		return
	}
	farthest := slices.MaxFunc(c.peers[:], func(a, b peer) int { return int(a.roundTrip - b.roundTrip) })
	excess := c.timers.elapsed - s.votedAt - minCertificateTolerance - executionTime - 2*min(farthest.roundTrip, maxBusyInterval)
	if d.addSample(excess, min(interval, maxBusyInterval)) {
		c.suspectLeader(&c.counters.SlowLeaderSuspicions)
	}
}

// addSample reports whether the certificates have been late for long enough.
func (d *certificateDelays) addSample(excess, interval time.Duration) bool {
	if excess <= 0 {
		d.learnedTolerance -= d.learnedTolerance / toleranceDecayBlocks
	}
	if excess <= d.learnedTolerance {
		d.lateTime = max(d.lateTime-2*interval, 0)
		return false
	}
	d.excess += (excess - d.excess) / 8
	d.lateTime = min(d.lateTime+interval, lateCertificatePeriod)
	return d.lateTime == lateCertificatePeriod
}

func (d *certificateDelays) recordViewChange() {
	if d.lateTime > lateCertificatePeriod/2 {
		d.learnedTolerance = max(d.learnedTolerance, 2*d.excess)
	}
	d.lateTime, d.excess = 0, 0
}

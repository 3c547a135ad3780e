package consensus

import (
	"math"
	"slices"
	"time"
)

// A leader on a slower machine limits the ledger's rate, although its rounds stay within twice a follower's own time.
// All replicas execute the same blocks, so a follower compares the time of its execute stage with the one that the leader
// reports. A leader that understates it is still bound by monitorRound and recordProgress.
const (
	// slowExecutionRatio is above what a leader's other work adds on an equal machine, and below a machine of half the speed.
	slowExecutionRatio = 1.75
	// minExecutionShare is the share of its time from which the leader's execution delays blocks.
	minExecutionShare = 0.3
	// slowExecutionPeriod is how long the leader must be slow. Each timeout doubles it, since the successor may be no faster.
	slowExecutionPeriod = 3 * time.Second
)

// executionSample is the last status of the leader that was compared.
type executionSample struct {
	view                         uint64
	takenAt, leaderTime, ownTime time.Duration
	// fastAt is when the leader was last not slow.
	fastAt time.Duration
}

// GetExecutionTime returns the total time in which the execute stage has had a task.
func (c *Core) GetExecutionTime() time.Duration { return c.timers.executionTime }

// estimateLeadingRatio returns how much leading itself slows execution. It exceeds 1 only if each peer was slow as the leader.
func (c *Core) estimateLeadingRatio() float64 {
	ratios := c.monitor.slowLeaderRatios
	ratios[c.index] = math.Inf(1)
	return max(slices.Min(ratios[:]), 1)
}

// compareExecutionTime evaluates the Status.ExecutionTime of the leader. Its followers get the same
// broadcasts, so their suspicions coincide.
func (c *Core) compareExecutionTime(leaderTime time.Duration) {
	now, last := c.timers.elapsed, c.monitor.execution
	interval := now - last.takenAt
	if interval < c.options.StatusInterval/2 {
		return
	}
	sample := executionSample{c.state.View, now, leaderTime, c.timers.executionTime, now}
	leaderCost, ownCost := float64(leaderTime-last.leaderTime), float64(sample.ownTime-last.ownTime)
	ratio, leaderRatio := leaderCost/max(ownCost, 1), &c.monitor.slowLeaderRatios[c.Leader()]
	switch {
	case last.view != sample.view || leaderCost < minExecutionShare*float64(interval):
	case ratio >= slowExecutionRatio*c.estimateLeadingRatio():
		sample.fastAt = last.fastAt
	case ratio < slowExecutionRatio:
		*leaderRatio = 0
	}
	c.monitor.execution = sample
	if now-sample.fastAt >= slowExecutionPeriod<<c.monitor.backoffCount {
		*leaderRatio = ratio
		c.suspectLeader(&c.counters.SlowLeaderSuspicions)
	}
}

package consensus

import (
	"slices"

	"github.com/tevora-clearing/tessera/proof"
)

// weakQuorumSize is the least number of replicas that includes an honest one.
const weakQuorumSize = proof.ReplicaCount - proof.QuorumSize + 1

// maybeChangeView sends a timeout if one is due, and reports whether a quorum
// of timeouts has started a view.
//
// Timeouts are not signed and never relayed: a replica syncs its own before it
// sends it, repeats it in each status, and joins a weak quorum, so every honest
// replica sees a quorum if one does.
func (c *Core) maybeChangeView() bool {
	c.updateWaiting()
	c.monitorSilence()
	if c.canSign() {
		if view := c.findRequestedView(weakQuorumSize); view > c.state.RequestedView {
			c.requestView(view, &c.counters.JoinedTimeouts)
		} else if cause := c.findTimeoutCause(); cause != nil {
			c.requestView(c.state.View+1, cause)
		}
	}
	view := c.findRequestedView(proof.QuorumSize)
	if view <= c.state.View {
		return false
	}
	c.counters.ViewsEnteredByTimeouts++
	c.enterView(view)
	return true
}

// findRequestedView returns the highest view that replicaCount replicas have requested.
func (c *Core) findRequestedView(replicaCount int) uint64 {
	var views [proof.ReplicaCount]uint64
	for index := range c.peers {
		views[index] = c.peers[index].requestedView
	}
	views[c.index] = c.getOwnRequestedView()
	slices.Sort(views[:])
	return views[len(views)-replicaCount]
}

func (c *Core) getOwnRequestedView() uint64 {
	if c.IsRecovering() {
		return 0
	}
	return c.state.RequestedView
}

func (c *Core) hasTimedOut() bool { return c.state.RequestedView > c.state.View }

// findTimeoutCause returns the counter of the reason to time out now, or nil.
func (c *Core) findTimeoutCause() *uint64 {
	leader := &c.peers[c.Leader()]
	switch {
	case c.hasTimedOut() || c.isBehind():
		return nil
	case c.isPrepareLimited():
		return &c.counters.RestartTimeouts
	case leader.requestedView > c.state.View || leader.isRecovering || leader.isLagging && !c.hasCertificateOfView():
		// A leader can force a view change by silence, so its claim is enough.
		return &c.counters.LeaderUnavailableTimeouts
	case leader.isDisconnected:
		leader.isDisconnected = false
		return &c.counters.LeaderDisconnects
	case c.isSuspicionShared():
		c.monitor.recordTimeout(c.timers.elapsed)
		return &c.counters.SuspicionTimeouts
	case !c.timers.isWaiting:
		return nil
	}
	isOverdue := c.confirmTimeout(c.getProgressDeadline())
	switch {
	case isOverdue:
		c.timers.backoffCount++
		return &c.counters.ProgressTimeouts
	case c.timers.elapsed >= c.getCensorshipDeadline() || c.pace.excess >= c.getCensorshipTimeout():
		if c.pace.excess > 0 {
			c.pace.backoffCount = min(c.pace.backoffCount+1, maxPaceBackoffCount)
		}
		return &c.counters.CensorshipTimeouts
	}
	return nil
}

func (c *Core) requestView(view uint64, cause *uint64) {
	*cause++
	c.state.RequestedView = view
	c.syncState()
	c.broadcastStatus()
	c.revertUnlockedBlocks()
}

func (c *Core) enterView(view uint64) {
	c.state.View, c.state.RequestedView = view, max(view, c.state.RequestedView)
	c.syncState()
	c.timers.viewStart, c.timers.isWaiting = c.timers.elapsed, false
	c.pace.hasBacklog, c.pace.excess = false, 0
	c.monitor.heardAt, c.monitor.slowTime = c.timers.elapsed, 0
	// Other replicas may have locked a block that is too large for a slow start.
	if c.lock != nil || c.buffer.hasNextBlockLargerThan(2*slowStartBytes) {
		c.timers.lockedViewCount++
	}
	c.maybeBeginSlowStart()
	c.startRound()
	c.revertUnlockedBlocks()
	c.judgeNewLeader()
}

package consensus

import (
	"math"
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

// A leader on a slower machine or link limits its ledger, although its rounds stay within what monitorRound allows. So the followers
// of a busy ledger ping all peers, and compare each one with themselves: its round trip with that to the others, and the time of its
// execute stage with their own. A leader that understates that time is still bound by monitorRound and recordProgress.
const (
	// comparisonInterval applies while blocks are large or the leader seems slow. Otherwise the periodic statuses are the pings.
	comparisonInterval = 500 * time.Millisecond
	// toleratedRatio is above what leading adds on an equal machine. The excess over it is integrated up to maxExcessTime,
	// which takes 12 s at a ratio of 1.6, 2.5 s at 2, and 2 s from maxRatio on.
	toleratedRatio = 1.5
	maxRatio       = 2.125
	maxExcessTime  = 1250 * time.Millisecond
	// A replica's own costs count as at least these, because less delays no block by much.
	minExecutionShare = 0.2
	minRoundTrip      = 40 * time.Millisecond
	// comparisonPingBit tells these pings from the others.
	comparisonPingBit = 1 << 61
)

// comparisonPing is the last one, which went to all peers.
type comparisonPing struct {
	challenge uint64
	sentAt    time.Duration
	// executionTime is that of this replica at sentAt.
	executionTime time.Duration
}

// peerSpeed is what the pings have shown about one peer.
type peerSpeed struct {
	// isAwaited is set until its reply, and isSilent if it has not replied to the previous ping either.
	isAwaited, isSilent bool
	// roundTrip is that of its last reply, which followed receivedBytes of its other messages.
	roundTrip     time.Duration
	receivedBytes int
	// peerTime and ownTime are the execution times at that reply.
	repliedAt, peerTime, ownTime time.Duration

	excessTime time.Duration
	// leadingRatio is the mean of leadingCount ratios, which are from leadingView, the last view that it has led.
	leadingRatio float64
	leadingCount int
	leadingView  uint64
}

// isAbsent reports whether the peer takes no part in a quorum.
func (p *peer) isAbsent() bool {
	return p.speed.isSilent && p.speed.receivedBytes == 0 || p.isLagging || p.isDisconnected
}

// GetExecutionTime returns the total time in which the execute stage has had a task.
func (c *Core) GetExecutionTime() time.Duration { return c.timers.executionTime }

// getComparisonInterval returns the least time between two pings.
func (c *Core) getComparisonInterval() time.Duration {
	t, ping := &c.timers, &c.comparison
	hasLargeBlocks := float64(t.executionTime-ping.executionTime) > minExecutionShare/2*float64(t.elapsed-ping.sentAt)
	switch {
	case c.IsLeader() || !c.start.isFinished || t.elapsed-t.lastCommit >= c.options.ViewTimeout:
	case hasLargeBlocks || c.peers[c.Leader()].speed.excessTime > 0:
		return comparisonInterval
	case c.monitor.busyCount >= busyBlockCount && t.elapsed-t.lastCommit < maxBusyInterval:
		return c.options.StatusInterval / 2
	}
	return math.MaxInt64
}

func (c *Core) needsExtraComparison() bool {
	return c.timers.elapsed-c.comparison.sentAt >= comparisonInterval && c.getComparisonInterval() == comparisonInterval
}

// maybeStartComparison returns the Status.Challenge of a broadcast, or 0.
func (c *Core) maybeStartComparison() uint64 {
	t, ping := &c.timers, &c.comparison
	if t.elapsed-ping.sentAt < c.getComparisonInterval() {
		return 0
	}
	for index := range uint8(proof.ReplicaCount) {
		if speed := &c.peers[index].speed; speed.isAwaited {
			c.recordRatio(index, c.computeLinkRatio(index, t.elapsed-ping.sentAt), slowLink)
		}
	}
	for index := range uint8(proof.ReplicaCount) {
		speed := &c.peers[index].speed
		speed.isAwaited, speed.isSilent, speed.receivedBytes = index != c.index, speed.isAwaited, 0
	}
	*ping = comparisonPing{(ping.challenge + 2) | comparisonPingBit, t.elapsed, t.executionTime}
	return ping.challenge
}

// comparePeer evaluates a status if it is the reply to the last ping.
func (c *Core) comparePeer(from uint8, status *Status) {
	t, speed := &c.timers, &c.peers[from].speed
	if !speed.isAwaited || status.Response != c.comparison.challenge {
		return
	}
	speed.isAwaited, speed.isSilent, speed.roundTrip = false, false, t.elapsed-c.comparison.sentAt
	c.peers[from].recordDistance(speed.roundTrip)
	ratio, reason := c.computeLinkRatio(from, speed.roundTrip), slowLink
	ownCost := max(float64(t.executionTime-speed.ownTime), minExecutionShare*float64(t.elapsed-speed.repliedAt), 1)
	// A replica that lags has executed fewer blocks, and is not faster.
	isLagging := status.CommittedHeight > c.CommittedHeight()+MaxWindowBlocks
	if executionRatio := float64(status.ExecutionTime-speed.peerTime) / ownCost; executionRatio > ratio && !isLagging {
		ratio, reason = executionRatio, slowExecution
	}
	speed.repliedAt, speed.peerTime, speed.ownTime = t.elapsed, status.ExecutionTime, t.executionTime
	c.recordRatio(from, ratio, reason)
}

// computeLinkRatio relates the roundTrip of a peer to the longest of the other two that reply, which this replica would wait for as the leader.
func (c *Core) computeLinkRatio(peerIndex uint8, roundTrip time.Duration) float64 {
	var longest time.Duration
	hasReply := false
	for index := range uint8(proof.ReplicaCount) {
		switch other := &c.peers[index].speed; {
		case index == c.index || index == peerIndex || other.isSilent:
		case other.isAwaited:
			return 0
		default:
			longest, hasReply = max(longest, other.roundTrip), true
		}
	}
	if !hasReply {
		return 0
	}
	return float64(roundTrip) / float64(max(longest, minRoundTrip)+estimateTransferTime(c.peers[peerIndex].speed.receivedBytes))
}

// recordRatio accounts for how many times as slow as this replica a peer has been since the previous ping.
func (c *Core) recordRatio(index uint8, ratio float64, reason suspicionReason) {
	speed, isLeader := &c.peers[index].speed, index == c.Leader()
	relativeRatio := ratio
	if isLeader {
		if speed.leadingView != c.state.View {
			speed.leadingView, speed.leadingCount = c.state.View, 0
		}
		speed.leadingCount++
		speed.leadingRatio += (ratio - speed.leadingRatio) / float64(speed.leadingCount)
		relativeRatio /= c.estimateLeadingRatio()
	}
	excess := time.Duration((min(max(relativeRatio, 1), maxRatio) - toleratedRatio) * float64(comparisonInterval))
	speed.excessTime = min(max(speed.excessTime+excess, 0), maxExcessTime)
	if isLeader && speed.excessTime == maxExcessTime {
		c.suspectLeader(reason, ratio)
	}
}

// estimateLeadingRatio returns how much leading itself slows a replica. It exceeds 1 only if each peer was slow for most of its last view.
func (c *Core) estimateLeadingRatio() float64 {
	lowest := math.Inf(1)
	for index := range uint8(proof.ReplicaCount) {
		if index != c.index {
			lowest = min(lowest, c.peers[index].speed.leadingRatio)
		}
	}
	return max(lowest, 1)
}

// judgeNewLeader skips one that was slow or silent as a follower until now.
func (c *Core) judgeNewLeader() {
	isRecent := c.timers.elapsed-c.comparison.sentAt < 2*c.options.StatusInterval
	if isRecent && c.peers[c.Leader()].speed.excessTime == maxExcessTime {
		c.suspectLeader(slowSuccessor, 0)
	}
}

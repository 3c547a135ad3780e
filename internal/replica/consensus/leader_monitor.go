package consensus

import (
	"math"
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

// Clients and other ledgers send only to the leader, so a follower's view timer starts late,
// and never if the leader is merely slow. A follower of a busy ledger therefore compares the
// leader with itself and with the other followers. Whatever slows all four alike, such as a
// loaded host or long links, raises the allowances too.
const (
	// A ledger is busy after busyBlockCount blocks, each within maxBusyInterval of its parent.
	busyBlockCount  = 16
	maxBusyInterval = 400 * time.Millisecond
	// minSilence is the least silence of a busy leader before a follower pings it,
	// and minPingTimeout the least time that the leader then has to reply.
	minSilence     = 100 * time.Millisecond
	minPingTimeout = 200 * time.Millisecond

	// minRoundDelay is the wait for the leader up to which no round counts as slow.
	minRoundDelay = 25 * time.Millisecond
	// roundTripMultiple allows twice the two round trips of a round.
	roundTripMultiple = 4
	// slowPeriod is how long rounds must be slow. It takes minSlowRoundCount of them, or
	// two that exceed verySlowDelay on a busy ledger, but never just one.
	slowPeriod        = 1200 * time.Millisecond
	minSlowRoundCount = 5
	verySlowDelay     = 300 * time.Millisecond

	unmeasuredWorkTime = time.Second

	// Each timeout doubles the ping timeout and slowPeriod for suspicionBackoffDuration.
	maxSuspicionBackoffCount = 4
	suspicionBackoffDuration = 20 * time.Second
	// fastRoundLimit more fast rounds than slow ones show that the last timeout has helped, and restore slowPeriod.
	fastRoundLimit = 32
	// monitorPingBit tells the monitor's pings from those of transferState.
	monitorPingBit = 1 << 62
)

// leaderMonitor counts in timers.elapsed.
type leaderMonitor struct {
	// busyCount counts the last blocks within maxBusyInterval, and blockInterval averages their intervals.
	busyCount     int
	blockInterval time.Duration
	// heardAt is when the leader's last message arrived. expectsBlock is set from
	// the commit of a busy ledger until the leader has stayed idle for maxBusyInterval.
	heardAt      time.Duration
	expectsBlock bool

	ping     uint64
	pingedAt time.Duration
	// roundTrip averages the replies of the other followers.
	roundTrip time.Duration
	proposals proposalDelays

	// slowTime rises with each slow round, and falls twice as fast with each other one.
	slowTime time.Duration
	// roundDelay is that of the last round. workTime is a decaying maximum of this replica's part
	// in a round while a follower is absent, and starts at unmeasuredWorkTime.
	roundDelay, workTime time.Duration
	// wasBusy says whether the ledger was busy when slowTime was last 0.
	wasBusy bool
	// suspicions holds the last one of each replica, this one included.
	suspicions   [proof.ReplicaCount]recordedSuspicion
	newSuspicion *OwnSuspicion

	// fastRoundCount is the fast rounds minus the slow ones since the last timeout, and stays at fastRoundLimit.
	fastRoundCount int
	backoffCount   int
	backoffEnd     time.Duration
}

func (c *Core) pingPeers(includesLeader bool) {
	m := &c.monitor
	m.ping, m.pingedAt = (m.ping+2)|monitorPingBit, c.timers.elapsed
	status := c.buildStatus()
	status.Challenge = m.ping
	for to := range uint8(proof.ReplicaCount) {
		if includesLeader || to != c.Leader() {
			c.sendMessage(to, status)
		}
	}
}

func (c *Core) recordPingResponse(from uint8, response uint64) {
	m := &c.monitor
	if response == m.ping && response != 0 && from != c.Leader() {
		m.roundTrip += (min(c.timers.elapsed-m.pingedAt, maxBusyInterval) - m.roundTrip) / 2
	}
}

// monitorRound evaluates the block that is being committed, interval after its parent. s is its slot, or nil.
func (c *Core) monitorRound(s *slot, interval time.Duration) {
	m := &c.monitor
	if m.slowTime == 0 {
		m.wasBusy = m.busyCount >= busyBlockCount
	}
	m.busyCount++
	if interval > maxBusyInterval && c.hasCertificateOfView() {
		m.busyCount = 0
	}
	interval = min(interval, maxBusyInterval)
	m.blockInterval += (interval - m.blockInterval) / 8
	m.expectsBlock = m.busyCount >= busyBlockCount
	if m.backoffCount > 0 && c.timers.elapsed >= m.backoffEnd {
		m.backoffCount, m.backoffEnd = m.backoffCount-1, c.timers.elapsed+suspicionBackoffDuration
	}
	if s == nil || !s.isTimed {
		return
	}
	// The leader needs only the two fastest followers, so at most one follower waits for another.
	// The leader may take as long again as this replica did.
	delay := c.timers.elapsed - s.startedAt - 2*s.workTime
	m.roundDelay, m.workTime = delay, max(s.workTime, m.workTime*3/4)
	if _, isMeasured := c.findOnlyOtherFollower(); !isMeasured {
		m.workTime = unmeasuredWorkTime
	}
	allowedDelay := minRoundDelay + roundTripMultiple*m.roundTrip
	isSlow := delay > allowedDelay
	// workTime is measured only from the second slow round on, so a small first delay may be own work.
	// A long delay renews roundTrip even if that excuses it, since the estimate may date from an earlier load.
	if (isSlow && m.slowTime > 0 || delay > minPingTimeout) && c.timers.elapsed-m.pingedAt >= minPingTimeout {
		c.pingPeers(false)
	}
	if !isSlow {
		// The decay renews an estimate that has become too high.
		m.slowTime, m.roundTrip = max(m.slowTime-2*interval, 0), m.roundTrip-m.roundTrip/64
		m.fastRoundCount = min(m.fastRoundCount+1, fastRoundLimit)
		return
	}
	limit := slowPeriod
	if m.fastRoundCount < fastRoundLimit {
		m.fastRoundCount, limit = max(m.fastRoundCount-1, 0), slowPeriod<<m.backoffCount
	}
	m.slowTime = min(m.slowTime+c.weighSlowRound(interval, delay), limit)
	if m.slowTime == limit {
		c.suspectLeader(slowRounds, float64(delay)/float64(allowedDelay))
	}
}

// weighSlowRound returns what a round adds to slowTime.
func (c *Core) weighSlowRound(interval, delay time.Duration) time.Duration {
	ownStall := c.timers.stall.getDuration(c.timers.elapsed)
	if c.monitor.wasBusy && delay > verySlowDelay+stallMultiple*ownStall {
		return slowPeriod / 2
	}
	return min(interval, max(delay, slowPeriod/minSlowRoundCount), slowPeriod/2)
}

func (c *Core) awaitsPingReply() bool {
	return c.monitor.pingedAt > max(c.monitor.heardAt, c.timers.lastCommit)
}

// getPingDeadline returns when to suspect a leader that has not replied, or to renew that suspicion.
func (c *Core) getPingDeadline() time.Duration {
	m := &c.monitor
	timeout := minPingTimeout + roundTripMultiple*m.roundTrip + 2*m.blockInterval
	return max(m.pingedAt+timeout<<m.backoffCount, m.suspicions[c.index].expiry)
}

// getSilenceCheckTime returns when monitorSilence takes its next step.
func (c *Core) getSilenceCheckTime() time.Duration {
	m := &c.monitor
	switch {
	case !m.expectsBlock || c.IsLeader() || c.hasTimedOut() || c.isBehind() || !c.canSign():
		return math.MaxInt64
	case c.awaitsPingReply():
		return c.getConfirmationTime(c.getPingDeadline())
	}
	return max(m.heardAt, c.timers.lastCommit) + max(minSilence, 2*m.blockInterval)
}

func (c *Core) monitorSilence() {
	m := &c.monitor
	switch {
	case c.timers.elapsed < c.getSilenceCheckTime():
	case c.awaitsPingReply():
		isOverdue := c.confirmTimeout(c.getPingDeadline())
		if isOverdue {
			c.suspectLeader(silentLeader, 0)
		}
	case m.heardAt > c.timers.lastCommit+maxBusyInterval:
		m.expectsBlock = false
	default:
		c.pingPeers(true)
	}
}

func (m *leaderMonitor) recordTimeout(now time.Duration) {
	m.expectsBlock, m.fastRoundCount = true, 0
	m.proposals.recordTimeout()
	m.backoffCount, m.backoffEnd = min(m.backoffCount+1, maxSuspicionBackoffCount), now+suspicionBackoffDuration
}

// needsAnnouncement reports whether a new leader should commit a block without input. Other
// ledgers keep sending to its predecessor until they see a certificate of the new view.
func (c *Core) needsAnnouncement() bool { return c.monitor.expectsBlock && !c.hasCertificateOfView() }

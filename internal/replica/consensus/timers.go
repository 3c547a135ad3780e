package consensus

import (
	"math"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// latencyMultiple is the view timeout as a multiple of the slowest recent commit.
	latencyMultiple = 3
	// latencyMemory is the time constant with which a slow commit is forgotten.
	latencyMemory = 20 * time.Second
	// resendsPerTimeout divides the view timeout into the resend interval.
	resendsPerTimeout = 3
	// maxLockedBackoffCount bounds the wait for a failed leader after the links have recovered.
	maxLockedBackoffCount = 5
)

// timers counts in elapsed, which is monotonic time without the pauses of this process.
type timers struct {
	now     clock.Reading
	elapsed time.Duration
	// next is when the Core has asked for a Tick.
	next time.Duration

	statusAt, resendAt time.Duration
	viewStart          time.Duration
	// isWaiting is set while something should commit. waitStart is when that
	// began in this round; stallStart is not reset by a view change.
	isWaiting, isStalled  bool
	waitStart, stallStart time.Duration
	// inputTime is the last result of OldestPendingTime, and inputStart the
	// same instant in elapsed time. oldestStart includes nonces.
	inputTime               clock.Instant
	inputStart, oldestStart time.Duration

	// workTime is how long the replica has spent on blocks since its last commit. While
	// isWorking, the Core asks for a Tick at once, whose time ends that work.
	// isStageWorking counts the time until the next Tick, and asks for none.
	isWorking, isStageWorking bool
	workTime                  time.Duration
	// executionTime sums the time, pauses included, after each call that has left isExecuting set.
	isExecuting   bool
	executionTime time.Duration

	// lockedViewCount counts the views that the replica has left since its last commit while a block may have been locked.
	lockedViewCount         int
	backoffCount            int
	peakLatency, lastCommit time.Duration
	// commitTimes has the last commits, by height.
	commitTimes [MaxWindowBlocks]time.Duration
	stall       stallRecord
}

// advanceTime ignores time far past the requested Tick: then this process did not
// run, which says nothing about the leader.
func (c *Core) advanceTime(now clock.Reading) {
	const maxLateness = 100 * time.Millisecond
	t := &c.timers
	requested, actual := max(t.next-t.elapsed, 0), now.Monotonic.Sub(t.now.Monotonic)
	step := min(actual, requested+maxLateness)
	t.stall.addSample(t.elapsed+step, actual-requested)
	if (t.isWorking || t.isStageWorking) && step > 0 {
		for _, s := range c.round.slots {
			if t.isWorking || s.isAtStage {
				s.workTime += step
			}
		}
		t.isWorking, t.workTime = false, t.workTime+step
	}
	if t.isExecuting {
		t.executionTime += actual
	}
	t.elapsed, t.now = t.elapsed+step, now
}

func (t *timers) recordCommit(height uint64) {
	t.commitTimes[height%MaxWindowBlocks] = t.elapsed
	t.peakLatency = t.getPeakLatency(t.elapsed)
	if t.isWaiting {
		t.peakLatency = max(t.peakLatency, t.elapsed-t.waitStart)
	}
	t.lastCommit, t.backoffCount, t.isWaiting, t.isStalled = t.elapsed, 0, false, false
	t.lockedViewCount = 0
}

func (t *timers) getPeakLatency(at time.Duration) time.Duration {
	return decayLinearly(t.peakLatency, at-t.lastCommit, latencyMemory)
}

// decayLinearly returns what is left of value at age, if it reaches 0 at lifetime.
func decayLinearly(value, age, lifetime time.Duration) time.Duration {
	remaining := lifetime - min(max(age, 0), lifetime)
	return value / (lifetime / time.Millisecond) * (remaining / time.Millisecond)
}

// ViewTimeout returns how long the replica now waits for a commit.
func (c *Core) ViewTimeout() time.Duration {
	timeout := max(c.options.ViewTimeout, latencyMultiple*c.timers.getPeakLatency(c.timers.waitStart))
	for count := 0; count < c.timers.backoffCount && timeout < c.options.MaxViewTimeout; count++ {
		timeout *= 2
	}
	return min(timeout, c.options.MaxViewTimeout) << c.getLockedBackoffCount()
}

// getLockedBackoffCount returns the doublings beyond MaxViewTimeout. Slow start cannot shrink a locked
// block, so the timeout must grow instead. It takes failed views of all leaders, which one liar cannot cause.
func (c *Core) getLockedBackoffCount() int {
	return min(max(c.timers.lockedViewCount/proof.ReplicaCount-1, 0), maxLockedBackoffCount)
}

func (c *Core) getProgressDeadline() time.Duration { return c.timers.waitStart + c.ViewTimeout() }

func (c *Core) getCensorshipTimeout() time.Duration {
	return c.options.CensorshipTimeout + c.ViewTimeout()
}

// getCensorshipDeadline applies only to a follower, whose inputs an honest leader
// puts ahead of any backlog. The leader's own inputs can wait much longer.
func (c *Core) getCensorshipDeadline() time.Duration {
	if c.IsLeader() {
		return math.MaxInt64
	}
	return max(c.timers.oldestStart, c.timers.viewStart) + c.getCensorshipTimeout()
}

// updateWaiting starts or stops the view timers.
func (c *Core) updateWaiting() {
	t := &c.timers
	inputTime, isWaiting := c.application.OldestPendingTime()
	t.oldestStart = t.elapsed
	if isWaiting {
		if inputTime != t.inputTime {
			t.inputTime, t.inputStart = inputTime, t.elapsed-min(max(t.now.Monotonic.Sub(inputTime), 0), t.elapsed)
		}
		t.oldestStart = t.inputStart
	}
	for origin := range c.peers {
		if pending := c.peers[origin].nonces[origin]; pending.isSet {
			isWaiting, t.oldestStart = true, min(t.oldestStart, pending.since)
		}
	}
	isWaiting = isWaiting || c.LastVotedHeight() > c.CommittedHeight() || c.round.preparedHeight > c.CommittedHeight()
	if isWaiting && !t.isStalled {
		t.stallStart = t.elapsed
	}
	t.isStalled = isWaiting
	isWaiting = isWaiting && c.canSign() && !c.isBehind()
	if isWaiting && !t.isWaiting {
		t.waitStart = t.elapsed
		c.postponeResend()
	}
	t.isWaiting = isWaiting
}

// getResendInterval adapts like the view timeout, so that resent blocks do not add to an overload.
func (c *Core) getResendInterval() time.Duration {
	return min(c.ViewTimeout()/resendsPerTimeout, c.options.StatusInterval)
}

func (c *Core) postponeResend() { c.timers.resendAt = c.timers.elapsed + c.getResendInterval() }

func (c *Core) needsResend() bool {
	return c.timers.isWaiting || !c.start.isFinished || c.IsRecovering()
}

func (c *Core) maybeResend() {
	t := &c.timers
	isResendDue, isStatusDue := c.needsResend() && t.elapsed >= t.resendAt, t.elapsed >= t.statusAt
	if isStatusDue {
		t.statusAt = t.elapsed + c.options.StatusInterval
		c.observeKeyChange()
		for index := range c.peers {
			c.peers[index].serving.servedBytes = 0
		}
	}
	if isResendDue || isStatusDue {
		c.broadcastStatus()
		c.resendNonces()
		c.resendAdoptionQuery()
	} else if c.needsExtraComparison() {
		c.broadcastStatus()
	}
	if isResendDue || isStatusDue && !t.isWaiting {
		c.postponeResend()
		c.resendRound()
	}
}

func (c *Core) scheduleTimer() {
	t := &c.timers
	t.next = min(t.statusAt, c.getSilenceCheckTime(), c.getPartialDeadline(), c.getStageDeadline())
	t.isStageWorking, t.isExecuting = c.needsWorkTime() && c.HasBusyStage(), c.stages[eventloop.ExecuteStage].isBusy()
	for _, s := range c.round.slots {
		height := s.block.Height
		s.isAtStage = height > max(c.round.preparedHeight, c.getLockedHeight()) || height > c.getExecutedHeight() ||
			height <= c.getLockedHeight() && !c.hasSigned(&s.votes)
	}
	if c.needsResend() {
		t.next = min(t.next, t.resendAt)
	}
	if t.isWaiting && !c.hasTimedOut() {
		t.next = min(t.next, c.getConfirmationTime(c.getProgressDeadline()), c.getCensorshipDeadline())
	}
	if c.hasLaterCertificate() && (c.fetch.retryAt > 0 || !c.HasBusyStage()) {
		t.next = min(t.next, c.fetch.retryAt)
	}
}

// NextTimer returns when the Core needs the next Tick if no message arrives.
func (c *Core) NextTimer() clock.Instant {
	if c.timers.isWorking {
		return c.timers.now.Monotonic
	}
	return c.timers.now.Monotonic.Add(max(c.timers.next-c.timers.elapsed, 0) + time.Microsecond - 1)
}

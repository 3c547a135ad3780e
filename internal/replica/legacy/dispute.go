package legacy

import (
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// disputeDelay is how long a step stays parked before its issuer disputes it,
	// if the missing statement is known not to be in transit.
	disputeDelay = 3 * time.Second
	// silenceTimeout is how long a dispute waits for a channel that delivers
	// neither the reply to a Probe nor a backlog. It covers a ledger's restart.
	silenceTimeout = time.Minute
	// backlogTimeout is how long a dispute waits in all, since a liar can imitate a backlog.
	backlogTimeout = 5 * time.Minute
	// probeDelay leaves a second for the reply to a Probe before disputeDelay ends.
	probeDelay = disputeDelay - time.Second
	// maxBlockStepChecks is the number of checked or disputed steps after which a block
	// starts no further batch of timers. A flood's steps are on disk, at about 10 µs each.
	maxBlockStepChecks = 1024

	maxSilentCount = byte(silenceTimeout / disputeDelay)
	maxCheckCount  = byte(backlogTimeout / disputeDelay)
)

// stepCheck is the argument of a timerStepCheck. Timeouts count checks and not
// block time, so that the time for which this ledger was down does not count.
type stepCheck struct {
	key stepKey
	// silentCount is the number of successive checks without progress of the awaited channel.
	checkCount, silentCount byte
}

func (c *stepCheck) hasTimedOut() bool {
	return c.silentCount > maxSilentCount || c.checkCount > maxCheckCount
}

func (l *Ledger) scheduleStepCheck(due receipt.Timestamp, check stepCheck) {
	argument := [2 + len(check.key)]byte{check.checkCount, check.silentCount}
	copy(argument[2:], check.key[:])
	l.deadlines.addTimer(due, timerStepCheck, argument[:])
}

// maybeStartStepChecks is called when step starts to wait for missing. If its only
// input is pending, it needs no timer: it is disputed with that input's producer.
func (l *Ledger) maybeStartStepChecks(step *registryStep, missing *consumedDigest) {
	if len(step.consumed) == 1 && l.isPending(missing.digest) {
		return
	}
	delay := disputeDelay
	if l.mayBeInTransit(step, missing.source) {
		delay = probeDelay
	}
	l.scheduleStepCheck(l.block.Time.Add(delay), stepCheck{key: step.makeKey()})
}

// mayBeInTransit reports whether the channel from sender can still hold a
// statement that was sent before step was.
func (l *Ledger) mayBeInTransit(step *registryStep, sender label.LedgerID) bool {
	return sender != step.author && sender != l.id && !l.faulty.Contains(sender) && l.getProbeState(sender).repliedHeight < step.height
}

// checkParkedStep disputes a step that is still parked, unless the missing statement may yet arrive.
func (l *Ledger) checkParkedStep(argument []byte, due receipt.Timestamp) {
	check, step := stepCheck{key: stepKey(argument[2:]), checkCount: argument[0] + 1}, &l.step
	l.stepCheckCount++
	if !l.loadParkedStep(check.key) || !l.isPending(step.produced[0]) {
		return
	}
	missing := l.findAwaitedDigest(step)
	if l.rulesVersion >= rulesVersion3 && l.isRegistered(missing.digest) {
		return // The step has a timerReadyStep.
	}
	mayArrive := l.isPending(missing.digest)
	if !mayArrive && l.mayBeInTransit(step, missing.source) {
		mayArrive = true
		l.maybeSendProbe(missing.source, step.height)
		if !l.isDeliveringBacklog(missing.source, step.receivedAt, due) {
			check.silentCount = argument[1] + 1
		}
	}
	switch earliest := step.receivedAt.Add(disputeDelay); {
	case l.block.Time <= earliest:
		l.scheduleStepCheck(earliest, stepCheck{key: check.key})
	case mayArrive && !check.hasTimedOut():
		l.scheduleStepCheck(l.block.Time.Add(disputeDelay-deadlineResolution), check)
	default:
		l.disputeStep(step)
		l.disputeDependentSteps()
	}
}

// isDeliveringBacklog reports whether the channel from sender has advanced since
// the check before the one at due, without passing parkedAt.
func (l *Ledger) isDeliveringBacklog(sender label.LedgerID, parkedAt, due receipt.Timestamp) bool {
	state := &l.channelStates[sender]
	return state.clock <= parkedAt && state.appliedAt >= due.Add(-disputeDelay)
}

// disputeStep queues the steps that depend on step. Only the holder of a state gets a Dispute.
func (l *Ledger) disputeStep(step *registryStep) {
	if !l.clearPendingDigests(step) {
		return
	}
	if !step.producesTransit() {
		l.notifyHolder(step, message.KindDispute, step.consumed[0].digest, true)
	}
	for _, digest := range step.produced {
		l.readySteps = l.stepWaiters.listValues(l.readySteps, digest)
	}
}

// disputeDependentSteps disputes the queued steps, in later blocks if they are too many. It overwrites l.step.
func (l *Ledger) disputeDependentSteps() {
	for offset := 0; offset < len(l.readySteps); offset += len(stepKey{}) {
		key := stepKey(l.readySteps[offset:])
		l.stepCheckCount++
		if l.stepCheckCount > 2*maxBlockStepChecks {
			l.scheduleStepCheck(l.block.Time, stepCheck{key: key, checkCount: maxCheckCount})
		} else if l.loadParkedStep(key) {
			l.disputeStep(&l.step)
		}
	}
	l.readySteps = l.readySteps[:0]
}

package issuer

import (
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// DisputeDelay is how long a step stays parked before its issuer disputes it,
	// if the missing statement is known not to be in transit.
	DisputeDelay = 3 * time.Second
	// probeDelay leaves a second for the reply to a Probe before DisputeDelay ends.
	probeDelay = DisputeDelay - time.Second
	// maxBlockStepChecks is the number of checked or disputed steps after which a block
	// starts no further batch of timers. A flood's steps are on disk, at about 10 µs each.
	maxBlockStepChecks = 1024

	maxSilentCount = byte(block.SilenceTimeout / DisputeDelay)
	maxCheckCount  = byte(block.BacklogTimeout / DisputeDelay)
)

// stepCheck is the argument of a state.TimerStepCheck. Timeouts count checks and not
// block time, so that the time for which this ledger was down does not count.
type stepCheck struct {
	key StepKey
	// silentCount is the number of successive checks without progress of the awaited channel.
	checkCount, silentCount byte
}

func (c *stepCheck) hasTimedOut() bool {
	return c.silentCount > maxSilentCount || c.checkCount > maxCheckCount
}

func (r *Rules) scheduleStepCheck(due receipt.Timestamp, check stepCheck) {
	argument := [2 + len(check.key)]byte{check.checkCount, check.silentCount}
	copy(argument[2:], check.key[:])
	r.Deadlines.AddTimer(due, state.TimerStepCheck, argument[:])
}

// maybeStartStepChecks is called when step starts to wait for missing. If its only
// input is pending, it needs no timer: it is disputed with that input's producer.
func (r *Rules) maybeStartStepChecks(parked *step, missing *consumedDigest) {
	if len(parked.consumed) == 1 && r.isPending(missing.digest) {
		return
	}
	delay := DisputeDelay
	if r.mayBeInTransit(parked, missing.source) {
		delay = probeDelay
	}
	r.scheduleStepCheck(r.Block.Time.Add(delay), stepCheck{key: parked.makeKey()})
}

// mayBeInTransit reports whether the channel from sender can still hold a
// statement that was sent before step was.
func (r *Rules) mayBeInTransit(parked *step, sender label.LedgerID) bool {
	return sender != parked.author && sender != r.ID && !r.Faulty.Contains(sender) && r.GetRepliedHeight(sender) < parked.height
}

// CheckParkedStep disputes a step that is still parked, unless the missing statement may yet arrive.
func (r *Rules) CheckParkedStep(argument []byte, due receipt.Timestamp) {
	check, parked := stepCheck{key: StepKey(argument[2:]), checkCount: argument[0] + 1}, &r.step
	r.stepCheckCount++
	if !r.loadParkedStep(check.key) || !r.isPending(parked.produced[0]) {
		return
	}
	missing := r.findMissingDigest(parked)
	if missing == nil {
		return // The step has a state.TimerReadyStep.
	}
	mayArrive := r.isPending(missing.digest)
	if !mayArrive && r.mayBeInTransit(parked, missing.source) {
		mayArrive = true
		r.MaybeSendProbe(missing.source, parked.height, true)
		if !r.isDeliveringBacklog(missing.source, parked.receivedAt, due) {
			check.silentCount = argument[1] + 1
		}
	}
	switch earliest := parked.receivedAt.Add(DisputeDelay); {
	case r.Block.Time <= earliest:
		r.scheduleStepCheck(earliest, stepCheck{key: check.key})
	case mayArrive && !check.hasTimedOut():
		r.scheduleStepCheck(r.Block.Time.Add(DisputeDelay-state.DeadlineResolution), check)
	default:
		r.disputeStep(parked)
		r.disputeDependentSteps()
	}
}

// isDeliveringBacklog reports whether the channel from sender has advanced since
// the check before the one at due, without passing parkedAt.
func (r *Rules) isDeliveringBacklog(sender label.LedgerID, parkedAt, due receipt.Timestamp) bool {
	channel := &r.Channels[sender]
	return channel.Clock <= parkedAt && channel.AppliedAt >= due.Add(-DisputeDelay)
}

// ResetStepChecks starts a new count toward maxBlockStepChecks.
func (r *Rules) ResetStepChecks() { r.stepCheckCount = 0 }

// HasStepChecksLeft reports whether the block may start another batch of timers.
func (r *Rules) HasStepChecksLeft() bool { return r.stepCheckCount < maxBlockStepChecks }

// disputeStep queues the steps that depend on step. Only the holder of a state gets a Dispute.
func (r *Rules) disputeStep(parked *step) {
	if !r.clearPendingDigests(parked) {
		return
	}
	for index := 0; !parked.producesTransit() && index < len(parked.receiptIDs); index++ {
		r.notifyHolder(parked.holder, message.KindDispute, &parked.orderID, &parked.receiptIDs[index], parked.getConsumedFor(index), true)
	}
	for _, digest := range parked.produced {
		r.readySteps = r.stepWaiters.ListValues(r.readySteps, digest)
	}
}

// disputeDependentSteps disputes the queued steps, in later blocks if they are too many. It overwrites r.step.
func (r *Rules) disputeDependentSteps() {
	for offset := 0; offset < len(r.readySteps); offset += len(StepKey{}) {
		key := StepKey(r.readySteps[offset:])
		r.stepCheckCount++
		if r.stepCheckCount > 2*maxBlockStepChecks {
			r.scheduleStepCheck(r.Block.Time, stepCheck{key: key, checkCount: maxCheckCount})
		} else if r.loadParkedStep(key) {
			r.disputeStep(&r.step)
		}
	}
	r.readySteps = r.readySteps[:0]
}

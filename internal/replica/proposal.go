package replica

import (
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/execution"
)

// getOldestPendingTime returns since when a block has been necessary, or clock.Never.
func (r *Replica) getOldestPendingTime() clock.Instant {
	return min(r.monitor.OldestPendingTime(), r.ledgerTimerDueAt)
}

func (r *Replica) updateLedgerTimer() {
	if r.ledgerTimer <= r.engine.NextBlockTime() {
		r.ledgerTimerDueAt = min(r.ledgerTimerDueAt, r.loop.Now())
	} else {
		r.ledgerTimerDueAt = clock.Never
	}
}

// NextProposalTime returns the earliest time of the leader's next block, before which it has
// no use for a delivery. It returns clock.Never on a follower.
func (r *Replica) NextProposalTime() clock.Instant {
	if !r.core.IsLeader() {
		return clock.Never
	}
	return r.pacer.NextProposalTime()
}

// needsProposal reports whether the leader has work that none of its uncommitted blocks does. They may run the ledger's timers.
func (r *Replica) needsProposal() bool {
	if r.core.HasProposal() {
		return r.pool.QueuedCount() > 0 || r.endpoint.HasUnproposedDelivery()
	}
	return r.getOldestPendingTime() != clock.Never
}

// maybePropose proposes a block if one is due, and returns when to check again.
func (r *Replica) maybePropose() clock.Instant {
	next := clock.Never
	if r.ledgerTimer > r.loop.WallTime() {
		next = r.loop.Reading().ToInstant(r.ledgerTimer)
	}
	if !r.core.CanPropose() || (r.pool.ArrivalCount() == 0 && !r.needsProposal()) {
		return next
	}
	proposalTime := r.pacer.NextProposalTime()
	if r.loop.Now() < proposalTime {
		return proposalTime
	}
	if r.loop.HasStartedReads() {
		return next // The end of an execution opens the window. The requests that waited for it would otherwise miss this block too.
	}
	// A late block leaves the newest requests for the time when the followers check it.
	isLate := r.committedAt >= proposalTime
	if !isLate || r.pool.QueuedCount() < execution.ParallelChunkSize {
		r.pool.AdmitArrivals()
	}
	if !isLate && r.pool.QueuedCount() < blockdata.MaxRequests/2 && r.pool.IsVerifyingArrivalBefore(proposalTime) {
		return next // That request would otherwise wait for a whole interval. A burst does not hold up a large block.
	}
	if r.needsProposal() {
		r.core.Propose(r.loop.Reading())
	}
	return next
}

func (r *Replica) buildPayload() ([]byte, *execution.Inputs) {
	rulesVersion, isLegacy := r.upgrader.SelectRulesVersion(r.engine.CommittedHeight() + 1)
	inputs := &execution.Inputs{RulesVersion: rulesVersion}
	if isLegacy {
		return inputs.EncodePayload(), inputs
	}
	if rulesVersion == 0 && r.config.GetIdleCPURatio != nil {
		inputs.IsSerial = r.partitions.SelectSerial(r.loop.Now(), r.core.GetExecutionTime(), r.config.GetIdleCPURatio())
	}
	maxBytes := r.core.CongestionWindow()
	requests, requestBytes := r.pool.SelectRequests(maxBytes)
	deliveries := r.endpoint.SelectDeliveries(min(maxBytes-requestBytes, blockdata.MaxDeliveryBytes))
	inputs.Requests, inputs.Deliveries = requests, r.backpressure.LimitDeliveries(r.endpoint, deliveries)
	r.endpoint.MarkProposed(inputs.Deliveries)
	payload := inputs.EncodePayload()
	isFull := len(requests) < r.pool.SelectableCount() || len(payload) > min(blockdata.MaxDeliveryBytes*7/8, maxBytes/2) || r.ledgerTimer <= r.engine.CommittedTime()
	r.pacer.RecordProposal(r.loop.Now(), len(payload), len(inputs.Deliveries), isFull)
	return payload, inputs
}

func (r *Replica) maybeAdmitArrivals() {
	if r.loop.Now() >= r.pool.NextAdmissionTime() {
		r.pool.AdmitArrivals()
	}
}

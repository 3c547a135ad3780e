package replica

import (
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// application gives consensus its view of a Replica, without exporting these
// methods from Replica itself.
type application struct{ *Replica }

// Send implements consensus.Network.
func (a application) Send(to uint8, frame []byte) { a.sendToReplica(to, frame) }

// BuildPayload implements consensus.Application.
func (a application) BuildPayload(receipt.Timestamp) []byte {
	maxBytes := a.core.CongestionWindow()
	requests, requestBytes := a.pool.selectRequests(maxBytes)
	inputs := &blockInputs{requests: requests, deliveries: a.endpoint.SelectDeliveries(min(maxBytes-requestBytes, maxBlockDeliveryBytes))}
	inputs.deliveries = a.detection.backpressure.LimitDeliveries(a.endpoint, inputs.deliveries)
	payload := Payload{Requests: make([][]byte, len(inputs.requests)), Deliveries: make([][]byte, len(inputs.deliveries))}
	for index := range inputs.requests {
		payload.Requests[index] = inputs.requests[index].Encoded
	}
	for index, delivery := range inputs.deliveries {
		payload.Deliveries[index] = delivery.Encoded
	}
	payload.RulesVersion = a.selectRulesVersion()
	inputs.payload, inputs.rulesVersion = payload.Encode(), payload.RulesVersion
	a.inputs = inputs
	isFull := len(inputs.requests) < len(a.pool.queue) || len(inputs.payload) > maxBlockDeliveryBytes*7/8 || a.ledgerTimer <= a.committed.Header.Time
	a.pacer.recordProposal(a.now, isFull || len(inputs.payload) > maxBytes/2, &a.config.Options)
	return inputs.payload
}

// CheckBlock implements consensus.Application.
func (a application) CheckBlock(block *consensus.Block) error {
	inputs, err := a.decodeInputs(block.Payload, true)
	if err != nil {
		return err
	}
	a.inputs = inputs
	return nil
}

// ExecuteBlock implements consensus.Application.
func (a application) ExecuteBlock(block *consensus.Block) proof.Header { return a.executeBlock(block) }

// RunParallel implements consensus.Application.
func (a application) RunParallel(first, second func()) { a.runTasks(first, second) }

// RevertBlock implements consensus.Application.
func (a application) RevertBlock() { a.revertBlock() }

// CommitBlock implements consensus.Application.
func (a application) CommitBlock(block *consensus.Block, certified *proof.CertifiedHeader) (progress consensus.Progress) {
	executed := a.executed
	a.pool.markCommitted(executed.inputs.requests)
	progress.ShareCount = a.measureProgress(executed.inputs)
	executed.events.setCertifiedHeader(certified)
	a.indexDeliveries(block.Height, executed)
	a.store.AppendCommit(block.Height, int64(block.Time), executed.events.encodedHeader, executed.events.encoded, executed.indexKeys)
	a.commitBlock(block)
	if a.err != nil {
		return progress
	}
	a.idleSyncAt = a.now.Add(idleSyncDelay)
	a.pacer.recordCommit(a.now, len(block.Payload))
	a.counters.RequestsCommitted += uint64(len(executed.inputs.requests))
	a.counters.DeliveriesCommitted += uint64(len(executed.inputs.deliveries))
	a.counters.DisputesSent += executed.disputeCount
	a.counters.PayloadBytesCommitted += uint64(len(block.Payload))

	a.lookups.cacheBlock(executed.events)
	a.resolveWatches(executed.events)
	a.removeCommittedRequests()
	// Consensus may execute the next block before it returns to Advance.
	a.serveDeferredReads()
	a.observeCommit(executed.inputs.deliveries)
	executed.inputs.release()
	progress.HasBacklog = a.hasRequestBacklog() || a.hasDeliveryBacklog()
	return progress
}

// OldestPendingTime implements consensus.Application.
func (a application) OldestPendingTime() (since receipt.Timestamp, found bool) {
	since = a.getOldestPendingTime()
	return since, since != receipt.Never
}

// getOldestPendingTime returns since when a block has been necessary, or never.
func (r *Replica) getOldestPendingTime() receipt.Timestamp {
	since, found := r.endpoint.OldestPending()
	if found {
		since = since.Add(r.channelTurns.sumSince(since))
	}
	if window := r.getForwardWindow(); len(window) > 0 {
		since = min(since, window[0].pendingSince)
	} else if len(r.pool.queue) > 0 {
		since = min(since, r.pool.queue[0].pendingSince)
	}
	switch {
	case r.ledgerTimer <= r.committed.Header.Time:
		since = min(since, r.committedAt)
	case r.ledgerTimer <= r.now:
		since = min(since, max(r.ledgerTimer, r.committedAt))
	}
	return since
}

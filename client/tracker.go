package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// trackingHost implements tracking.Host.
type trackingHost struct{ *session }

func (h trackingHost) IsDisconnected(replica uint8) bool { return h.streams[replica].err != nil }

func (h trackingHost) CanSend(replica uint8) bool { return h.streams[replica].canQueue() }

func (h trackingHost) SendEntry(replica uint8, entry api.RequestEntry, linger time.Duration) {
	h.queueEntry(h.streams[replica], entry, linger)
}

func (h trackingHost) EndOperation(ended *tracking.Operation, result tracking.Result, cause error) {
	finished := &outcomeResult{operation: ended.Caller.(*operation), outcome: Outcome{OrderID: ended.ID}}
	switch result {
	case tracking.Canceled:
		finished.outcome.Cause = h.explainDelay(cause)
	case tracking.Failed:
		finished.err = cause
	case tracking.Pruned:
		finished.err = fmt.Errorf("%w: the archive of ledger %d does not cover order %v", ErrPruned, h.ledger, ended.ID)
	case tracking.Expired:
		finished.outcome.Status, finished.outcome.Reason = Refused, message.ReasonExpired
	case tracking.Shed:
		finished.err = addLastError(fmt.Errorf("%w: request %v was not admitted before its deadline and has no effect; submit a new one", ErrOverloaded, ended.ID), cause)
	}
	h.queueCallback(finished)
}

// trackOperation starts op at the ledger of s. It takes the lock.
func (s *session) trackOperation(op *operation, sources label.Set, decider label.LedgerID) {
	s.lock()
	defer s.unlock()
	s.machine.AddOperation(s.allocateTag(), &op.Operation, sources, decider)
	s.scheduleTick()
}

func (s *session) handleOutcome(replica *stream, tag uint64, result *outcomeResult) {
	if result.err != nil {
		s.needsRefresh = s.needsRefresh || errors.Is(result.err, proof.ErrUnknownEpoch)
		s.machine.HandleError(replica.id.Index, tag, tracking.ErrorInvalidProof, fmt.Errorf("outcome from replica %v: %w", replica.id, result.err))
		return
	}
	outcome := &result.outcome
	ended := s.machine.HandleOutcome(replica.id.Index, tag, outcome.OrderID, outcome.Status == Refused)
	if ended == nil {
		return
	}
	result.operation = ended.Caller.(*operation)
	if result.operation.isOrder && outcome.Status == Saved {
		result.err = result.operation.checkOutputs(s.ledger, outcome.Receipts)
		if result.err != nil {
			outcome.Status, outcome.Receipts = Pending, nil
		}
		for index := range outcome.Receipts {
			s.client.faults.addTaint(&outcome.Receipts[index])
		}
	}
	s.queueCallback(result)
}

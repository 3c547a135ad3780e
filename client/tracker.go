package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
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
	op := ended.Caller.(*operation)
	op.setResult(h.session, result, cause)
	h.queueCallback(op)
}

// trackOperation starts op at the ledger of s, as a source or the destination. It takes the lock.
func (s *session) trackOperation(op *operation, sources label.Set) {
	s.lock()
	defer s.unlock()
	s.machine.AddOperation(s.allocateTag(), &op.Operation, sources)
	s.scheduleTick()
}

// trackRegistration starts op at the ledger of s, as an issuer. It takes the lock.
func (s *session) trackRegistration(op *operation) {
	s.lock()
	defer s.unlock()
	s.machine.AddRegistration(s.allocateTag(), &op.Operation)
	s.scheduleTick()
}

func (s *session) handleOutcome(replica *stream, tag uint64, verified *verifiedEvent) {
	if verified.err != nil {
		s.needsRefresh = s.needsRefresh || errors.Is(verified.err, proof.ErrUnknownEpoch)
		s.machine.HandleError(replica.id.Index, tag, tracking.ErrorInvalidProof, fmt.Errorf("outcome from replica %v: %w", replica.id, verified.err))
		return
	}
	s.machine.HandleEvent(replica.id.Index, tag, verified.id, verified.kind, func(tracked *tracking.Operation) error {
		return tracked.Caller.(*operation).storeEvent(verified)
	})
}

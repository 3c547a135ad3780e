package ledger

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Errors of PreparedRequest.Err and CheckRequest, besides message.ErrMalformedRequest.
var (
	ErrWrongLedger      = errors.New("request is for another ledger")
	ErrInvalidSignature = errors.New("missing or invalid signature")
	ErrInvalidProof     = errors.New("invalid proof")
	ErrUnknownLedger    = errors.New("ledger is not in the manifest")
	ErrAlreadyDecided   = errors.New("request is already decided")
	ErrDeadlinePassed   = errors.New("deadline has passed")
	ErrDeadlineTooFar   = errors.New("deadline is too far in the future")
)

// CheckRequest returns why a block with time now would drop request without an
// event, or nil if it would execute it.
func (l *Ledger) CheckRequest(request *PreparedRequest, now receipt.Timestamp) error {
	if request.Err != nil {
		return request.Err
	}
	shared := l.context.State
	shared.RefreshCache()
	switch deadline := request.ID.Deadline(); {
	case shared.RequestDecisions.HasDecision(&request.ID):
		return ErrAlreadyDecided
	case deadline < now:
		return fmt.Errorf("%w: deadline is %v, ledger time is %v", ErrDeadlinePassed, deadline, now)
	case deadline > now.Add(message.MaxLifetime):
		return fmt.Errorf("%w: deadline is %v, ledger time is %v, limit is %v", ErrDeadlineTooFar, deadline, now, message.MaxLifetime)
	case !shared.Known.Contains(request.highestLedger):
		return fmt.Errorf("%w: ledger is %d, expected less than %d", ErrUnknownLedger, request.highestLedger, shared.Known.Len())
	case request.body.Kind != message.RequestOrder:
		return l.checkCurrentKeys(request)
	}
	return nil
}

package legacy

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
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
	ErrRulesTooOld      = errors.New("execution rules are too old")
)

// DecisionState is how far a ledger has taken a request.
type DecisionState uint8

// The decision states.
const (
	// DecisionNone means that replicated state has no record. Records are pruned after the deadline.
	DecisionNone DecisionState = iota
	// DecisionExported means that this source exported the order. It has no outcome event so far.
	DecisionExported
	// DecisionRejected has an EventRejected.
	DecisionRejected
	// DecisionCompleted has the outcome event of a request that is not an order.
	DecisionCompleted
	// DecisionSettled has an EventSettled.
	DecisionSettled
	// DecisionRefused has an EventRefused.
	DecisionRefused
)

type decision struct {
	state DecisionState
	// reason is kept only by an individual record, which every refusal has.
	reason message.Reason
	height uint64
}

// FindDecision returns this ledger's decision on a request and the height of
// its block. A destination's decision takes precedence over a source's.
func (l *Ledger) FindDecision(id receipt.OrderID) (height uint64, state DecisionState) {
	found := l.orderDecisions.getDecision(&id)
	if found.state == DecisionNone {
		found = l.requestDecisions.getDecision(&id)
	}
	return found.height, found.state
}

// FindRequestHeight returns the height of the block that had the request as an
// input, or 0. The destination's decision on an order can be in a later block.
func (l *Ledger) FindRequestHeight(id receipt.OrderID) uint64 {
	return l.requestDecisions.getDecision(&id).height
}

// CheckRequest returns why a block with time now would drop request without an
// event, or nil if it would decide it.
func (l *Ledger) CheckRequest(request *PreparedRequest, now receipt.Timestamp) error {
	if request.Err != nil {
		return request.Err
	}
	l.refreshCache()
	switch deadline := request.ID.Deadline(); {
	case l.requestDecisions.hasDecision(&request.ID):
		return ErrAlreadyDecided
	case !l.supportsRules(getRequiredRulesVersion(request.body.Kind)):
		return fmt.Errorf("%w: a %v request needs newer rules than version %d; upgrade all replicas",
			ErrRulesTooOld, request.body.Kind, l.rulesVersion)
	case deadline < now:
		return fmt.Errorf("%w: deadline is %v, ledger time is %v", ErrDeadlinePassed, deadline, now)
	case deadline > now.Add(message.MaxLifetime):
		return fmt.Errorf("%w: deadline is %v, ledger time is %v, limit is %v", ErrDeadlineTooFar, deadline, now, message.MaxLifetime)
	case !l.knownLedgers.Contains(request.highestLedger):
		return fmt.Errorf("%w: ledger is %d, expected less than %d", ErrUnknownLedger, request.highestLedger, l.knownLedgers.Len())
	case request.body.Kind != message.RequestOrder:
		return l.checkKeyChanges(request)
	}
	return nil
}

// decideRequest makes retries of the request no-ops until its deadline, after
// which CheckRequest drops them anyway.
func (l *Ledger) decideRequest(id *receipt.OrderID, state DecisionState, reason message.Reason) {
	decided := decision{state, reason, l.block.Height}
	isGrouped := l.maybeGroupDecision(&l.requestDecisions, timerRequestGroup, id, decided, l.id)
	if !isGrouped {
		l.requestDecisions.putIndividualDecision(id, decided)
		l.retention.addTimer(id.Deadline(), timerRequestDecision, id[:])
	}
}

func (l *Ledger) rejectRequest(id receipt.OrderID, reason message.Reason) {
	l.decideRequest(&id, DecisionRejected, reason)
	l.emitEvent(&message.Event{Kind: message.EventRejected, ID: id, Reason: reason})
}

func (l *Ledger) completeRequest(outcome *message.Event) {
	l.decideRequest(&outcome.ID, DecisionCompleted, message.ReasonNone)
	l.emitEvent(outcome)
}

package legacy

import (
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Errors of preparedRequest.Err and checkRequest, besides message.ErrMalformedRequest.
var (
	errWrongLedger      = errors.New("request is for another ledger")
	errInvalidSignature = errors.New("missing or invalid signature")
	errInvalidProof     = errors.New("invalid proof")
	errUnknownLedger    = errors.New("ledger is not in the manifest")
	errAlreadyDecided   = errors.New("request is already decided")
	errDeadlinePassed   = errors.New("deadline has passed")
	errDeadlineTooFar   = errors.New("deadline is too far in the future")
	errRulesTooOld      = errors.New("execution rules are too old")
)

// decisionState is how far a ledger has taken a request.
type decisionState uint8

// The decision states.
const (
	// decisionNone means that replicated state has no record. Records are pruned after the deadline.
	decisionNone decisionState = iota
	// decisionExported means that this source exported the order. It has no outcome event so far.
	decisionExported
	// decisionRejected has an EventRejected.
	decisionRejected
	// decisionCompleted has the outcome event of a request that is not an order.
	decisionCompleted
	// decisionSettled has an EventSettled.
	decisionSettled
	// decisionRefused has an EventRefused.
	decisionRefused
)

type decision struct {
	state decisionState
	// reason is kept only by an individual record, which every refusal has.
	reason message.Reason
	height uint64
}

// checkRequest returns why a block with time now would drop request without an
// event, or nil if it would decide it.
func (l *Ledger) checkRequest(request *preparedRequest, now receipt.Timestamp) error {
	if request.Err != nil {
		return request.Err
	}
	l.refreshCache()
	switch deadline := request.ID.Deadline(); {
	case l.requestDecisions.hasDecision(&request.ID):
		return errAlreadyDecided
	case !l.supportsRules(getRequiredRulesVersion(request.body.Kind)):
		return fmt.Errorf("%w: a %v request needs newer rules than version %d; upgrade all replicas",
			errRulesTooOld, request.body.Kind, l.rulesVersion)
	case deadline < now:
		return fmt.Errorf("%w: deadline is %v, ledger time is %v", errDeadlinePassed, deadline, now)
	case deadline > now.Add(message.MaxLifetime):
		return fmt.Errorf("%w: deadline is %v, ledger time is %v, limit is %v", errDeadlineTooFar, deadline, now, message.MaxLifetime)
	case !l.knownLedgers.Contains(request.highestLedger):
		return fmt.Errorf("%w: ledger is %d, expected less than %d", errUnknownLedger, request.highestLedger, l.knownLedgers.Len())
	case request.body.Kind != message.RequestOrder:
		return l.checkKeyChanges(request)
	}
	return nil
}

// decideRequest makes retries of the request no-ops until its deadline, after
// which checkRequest drops them anyway.
func (l *Ledger) decideRequest(id *receipt.OrderID, state decisionState, reason message.Reason) {
	decided := decision{state, reason, l.block.Height}
	isGrouped := l.maybeGroupDecision(&l.requestDecisions, timerRequestGroup, id, decided, l.id)
	if !isGrouped {
		l.requestDecisions.putIndividualDecision(id, decided)
		l.retention.addTimer(id.Deadline(), timerRequestDecision, id[:])
	}
}

func (l *Ledger) rejectRequest(id receipt.OrderID, reason message.Reason) {
	l.decideRequest(&id, decisionRejected, reason)
	l.emitEvent(&message.Event{Kind: message.EventRejected, ID: id, Reason: reason})
}

func (l *Ledger) completeRequest(outcome *message.Event) {
	l.decideRequest(&outcome.ID, decisionCompleted, message.ReasonNone)
	l.emitEvent(outcome)
}

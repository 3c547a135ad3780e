// Package endorsement endorses any number of receipts. A ledger endorses all receipts of a
// request or none, so this package leaves out those that it would refuse, and reports them.
// Endorsing a receipt again changes nothing, so every call can be repeated.
package endorsement

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/incident"
	"github.com/tevora-clearing/tessera/internal/common/timing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	maxConcurrentRequests = 8
	// A further attempt is for receipts that were unconfirmed, or in a request with one that moved.
	maxAttempts = 5
	retryDelay  = 250 * time.Millisecond
)

// Endorser signs as the operators of the receipts' controllers.
type Endorser struct {
	Client *client.Client
	// FindOperator returns the signer of a ledger's operator. An error fails the receipts at that ledger.
	FindOperator func(label.LedgerID) (client.Signer, error)
	Options      client.Options
}

// Result has each requested receipt once, in Endorsed or in Failures.
type Result struct {
	Endorsed []message.ReceiptView
	// OrderIDs are those of the saved requests.
	OrderIDs []receipt.OrderID
	Failures []Failure
}

// Failure is a receipt that is not known to be endorsed.
type Failure struct {
	ID receipt.ID
	// Status is Refused or Pending.
	Status client.Status
	Reason string
}

func (r *Result) addFailures(status client.Status, reason string, ids ...receipt.ID) {
	for _, id := range ids {
		r.Failures = append(r.Failures, Failure{id, status, reason})
	}
}

func (r *Result) appendResult(part Result) {
	*r = Result{append(r.Endorsed, part.Endorsed...), append(r.OrderIDs, part.OrderIDs...), append(r.Failures, part.Failures...)}
}

// EndorseReceipts endorses ids at their controllers. After an error it has endorsed none.
// It waits for a ledger that is down only after it has endorsed the receipts at the others.
func (e *Endorser) EndorseReceipts(ctx context.Context, ids ...receipt.ID) (Result, error) {
	ids = listDistinctIDs(ids)
	failFast, listSkipped := client.WithFailFast(ctx)
	result, err := e.locateAndEndorse(ctx, failFast, ids)
	if err == nil || listSkipped().IsEmpty() {
		return result, err
	}
	reachable, deferred := e.partitionReachable(failFast, ids)
	result, err = e.locateAndEndorse(ctx, failFast, reachable)
	if err != nil || len(reachable) == 0 {
		return e.locateAndEndorse(ctx, ctx, ids)
	}
	later, err := e.locateAndEndorse(ctx, ctx, deferred)
	if err != nil {
		later.addFailures(client.Pending, err.Error(), deferred...)
	}
	result.appendResult(later)
	return result, nil
}

// partitionReachable separates the ids that are active at a ledger that answers.
func (e *Endorser) partitionReachable(ctx context.Context, ids []receipt.ID) (reachable, remaining []receipt.ID) {
	for ledger := range e.Client.ListLedgers(ctx).All() {
		views, err := e.Client.ReadClaims(ctx, ledger, ids...)
		if err != nil {
			continue
		}
		var inactive []receipt.ID
		for index, id := range ids {
			if views[index].Status == message.StatusActive {
				reachable = append(reachable, id)
			} else {
				inactive = append(inactive, id)
			}
		}
		ids = inactive
	}
	return reachable, ids
}

func (e *Endorser) locateAndEndorse(ctx, searchContext context.Context, ids []receipt.ID) (Result, error) {
	idsByController := map[label.LedgerID][]receipt.ID{}
	var inactive Result
	for chunk := range slices.Chunk(ids, message.MaxReceiptIDs) {
		found, err := e.Client.LocateReceipts(searchContext, chunk...)
		if err != nil {
			return Result{}, err
		}
		for index, record := range found {
			if record.Status == message.StatusActive {
				idsByController[record.Ledger] = append(idsByController[record.Ledger], chunk[index])
			} else {
				inactive.addFailures(client.Refused, message.ReasonInputNotActive.Describe(), chunk[index])
			}
		}
	}
	return e.endorseAll(ctx, idsByController, inactive), nil
}

// EndorseReceiptsAt is EndorseReceipts without the search, for a caller that knows the controller.
func (e *Endorser) EndorseReceiptsAt(ctx context.Context, controller label.LedgerID, ids ...receipt.ID) Result {
	return e.endorseAll(ctx, map[label.LedgerID][]receipt.ID{controller: listDistinctIDs(ids)}, Result{})
}

// EndorseExposed endorses each receipt at controllers, or else anywhere, from whose label that removes suspect.
// The client needs the certificate of an auditor or of the controller's operator. After an error it has endorsed none.
func (e *Endorser) EndorseExposed(ctx context.Context, suspect label.LedgerID, controllers ...label.LedgerID) (Result, error) {
	exposure := incident.MeasureExposure(ctx, e.Client, suspect, controllers...)
	err := exposure.CheckAccess()
	if err != nil {
		return Result{}, err
	}
	if len(exposure.Failures) > 0 {
		return Result{}, fmt.Errorf("%w: ledger %d did not list its receipts: %s", client.ErrUnavailable, exposure.Failures[0].Ledger, exposure.Failures[0].Error)
	}
	idsByController := map[label.LedgerID][]receipt.ID{}
	for _, exposed := range exposure.Receipts {
		if exposed.Class == incident.ClassEndorsable {
			idsByController[exposed.Controller] = append(idsByController[exposed.Controller], exposed.ID)
		}
	}
	return e.endorseAll(ctx, idsByController, Result{}), nil
}

func listDistinctIDs(ids []receipt.ID) []receipt.ID {
	return slices.Compact(slices.SortedFunc(slices.Values(ids), func(a, b receipt.ID) int { return slices.Compare(a[:], b[:]) }))
}

func (e *Endorser) endorseAll(ctx context.Context, idsByController map[label.LedgerID][]receipt.ID, result Result) Result {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for controller, ids := range idsByController {
		for chunk := range slices.Chunk(ids, message.MaxReceiptIDs) {
			group.Go(func() error {
				part := e.endorseChunk(ctx, controller, chunk)
				mutex.Lock()
				defer mutex.Unlock()
				result.appendResult(part)
				return nil
			})
		}
	}
	_ = group.Wait() // Errors are in result.
	return result
}

func (e *Endorser) endorseChunk(ctx context.Context, controller label.LedgerID, ids []receipt.ID) (result Result) {
	_, err := e.FindOperator(controller)
	for attempt := 1; err == nil && len(ids) > 0; attempt++ {
		if attempt > 1 {
			timing.Sleep(ctx, retryDelay)
		}
		var found []client.Receipt
		found, err = e.Client.LocateReceiptsAt(ctx, controller, ids...)
		if err != nil {
			break
		}
		retryable := e.submitRequest(ctx, controller, found, &result)
		if attempt == maxAttempts {
			result.Failures = append(result.Failures, retryable...)
			return result
		}
		ids = nil
		for _, failure := range retryable {
			ids = append(ids, failure.ID)
		}
	}
	if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) {
		result.addFailures(client.Pending, err.Error(), ids...)
	} else if err != nil {
		result.addFailures(client.Refused, err.Error(), ids...)
	}
	return result
}

// submitRequest adds each of found to result, or returns it for another attempt.
func (e *Endorser) submitRequest(ctx context.Context, controller label.LedgerID, found []client.Receipt, result *Result) []Failure {
	var retryable Result
	var ids, keys []receipt.ID
	for _, record := range found {
		switch {
		case record.Status != message.StatusActive:
			result.addFailures(client.Refused, message.ReasonInputNotActive.Describe(), record.State.ID)
		case !record.Confirmed:
			retryable.addFailures(client.Refused, message.ReasonNotConfirmed.Describe(), record.State.ID)
		default:
			ids, keys = append(ids, record.State.ID), append(keys, record.ComputeKey())
		}
	}
	if len(ids) == 0 {
		return retryable.Failures
	}
	operator, err := e.FindOperator(controller) // The permission to sign can have ended during the search.
	request := e.Client.BuildEndorse(controller, keys, e.Options)
	if err == nil {
		err = request.SignAsOperatorContext(ctx, operator)
	}
	if err != nil {
		result.addFailures(client.Refused, err.Error(), ids...)
		return retryable.Failures
	}
	outcome, err := e.Client.Submit(ctx, request)
	switch {
	case err != nil:
		result.addFailures(client.Pending, err.Error(), ids...)
	case outcome.Status == client.Pending:
		result.addFailures(client.Pending, fmt.Sprintf("order %v is not decided yet", request.ID), ids...)
	case outcome.Status == client.Refused:
		retryable.addFailures(client.Refused, outcome.Reason.Describe(), ids...)
	default:
		result.Endorsed, result.OrderIDs = append(result.Endorsed, outcome.Receipts...), append(result.OrderIDs, request.ID)
	}
	return retryable.Failures
}

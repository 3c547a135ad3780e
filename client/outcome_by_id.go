package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// requestPollInterval is the time between two searches for a request at one ledger.
const requestPollInterval = time.Second

// inputSearchTimeout bounds how long VerifyInputs delays a known outcome.
const inputSearchTimeout = 2 * time.Second

const retiredOrderAdvice = "the holdings of the seller and the buyer show whether the order took effect"

// errNotReceived reports that a ledger lacked a request until the search timed out.
var errNotReceived = errors.New("the ledger has not received the request")

// GetOutcome waits for the outcome of a request of which only the ID is known,
// under the rules of Submit. Any ledger could certify an event with that ID, so
// it first fetches the request, whose signed header names the destination and the issuers. Watch
// is cheaper for a caller that still has the request.
func (c *Client) GetOutcome(ctx context.Context, id receipt.OrderID) (Outcome, error) {
	return c.getOutcomeByID(ctx, id, false)
}

// GetFastOutcome is GetOutcome for a caller that accepts what Options.Fast describes.
func (c *Client) GetFastOutcome(ctx context.Context, id receipt.OrderID) (Outcome, error) {
	return c.getOutcomeByID(ctx, id, true)
}

func (c *Client) getOutcomeByID(ctx context.Context, id receipt.OrderID, isFast bool) (Outcome, error) {
	return c.getOutcomeOrSavedProof(ctx, c.findSavedTradeProof(id), func(ctx context.Context) (Outcome, error) {
		return c.resolveRequest(ctx, id, func(request *Request) (Outcome, error) {
			request.Fast = isFast
			return c.watchRequest(ctx, request)
		})
	})
}

// resolveRequest returns the result of getOutcome for the request id, unless no ledger has that request.
func (c *Client) resolveRequest(ctx context.Context, id receipt.OrderID, getOutcome func(*Request) (Outcome, error)) (Outcome, error) {
	searchContext, cancelSearch := context.WithCancel(ctx)
	defer cancelSearch()
	searched := c.ListLedgers(ctx)
	responses := callLedgers(searched, func(ledger label.LedgerID) (*Request, error) { return c.waitForRequest(searchContext, ledger, id) })
	var lastError error
	canArrive := false
	for range cap(responses) {
		response := <-responses
		if response.err == nil {
			cancelSearch()
			outcome, err := getOutcome(response.value)
			c.completeRedeemedOutcome(ctx, &outcome)
			c.explainFromLedgers(ctx, response.value, &outcome)
			if errors.Is(err, ErrLedgerRetired) {
				err = fmt.Errorf("%w; %s", err, retiredOrderAdvice)
			}
			return outcome, err
		}
		if errors.Is(response.err, errNotReceived) {
			canArrive = true
		} else if !errors.Is(response.err, ErrNotFound) && (lastError == nil || !errors.Is(response.err, ctx.Err())) {
			lastError = response.err
		}
	}
	unknown := Outcome{OrderID: id, IsUnknownID: true, MayBeAtRetiredLedger: !c.keyring.RetiredLedgers().IsEmpty()}
	switch {
	case lastError == nil && !c.keyring.RemainingLedgers().IsSubsetOf(searched):
		return c.resolveRequest(ctx, id, getOutcome)
	case lastError == nil && canArrive:
		return unknown, nil
	case lastError == nil && unknown.MayBeAtRetiredLedger:
		return unknown, fmt.Errorf("%w: no remaining ledger has order %v, and the retired ledgers %v cannot be asked; %s",
			ErrNotFound, id, c.keyring.RetiredLedgers(), retiredOrderAdvice)
	case lastError == nil:
		return Outcome{OrderID: id, IsUnknownID: true, Status: Refused, Reason: message.ReasonExpired}, nil
	case ctx.Err() != nil:
		return Outcome{OrderID: id}, nil
	case errors.Is(lastError, ErrPruned):
		return Outcome{OrderID: id}, fmt.Errorf("no ledger that answered has an order with this ID, which may be mistyped: %w", lastError)
	}
	return Outcome{OrderID: id}, lastError
}

// waitForRequest returns the request id once ledger has it, or ErrNotFound once
// the request has expired there without a record, or else errNotReceived once ctx ends.
func (c *Client) waitForRequest(ctx context.Context, ledger label.LedgerID, id receipt.OrderID) (request *Request, err error) {
	for isDecided, isAbsent := false, false; ; {
		err = c.Query(ctx, ledger, api.QueryRequest, id[:], func(answer []byte) error {
			content, err := message.ParseRequest(answer)
			if err != nil {
				return err
			}
			request = NewRequest(c.Network(), content)
			if request.ID != id {
				return fmt.Errorf("%w: a replica returned request %v, expected %v", ErrNotFound, request.ID, id)
			}
			return nil
		})
		if errors.Is(err, ErrNotFound) && !c.keyring.RetiredLedgers().IsEmpty() {
			if header := c.findHeaderOfRetiredOrder(ctx, ledger, id); header != nil {
				return header, nil
			}
		}
		isAbsent = !isDecided && (isAbsent || errors.Is(err, ErrNotFound))
		switch {
		case err == nil:
			return request, nil
		case ctx.Err() != nil && isAbsent:
			return nil, errNotReceived
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case isDecided && errors.Is(err, ErrUnavailable):
			return nil, err
		case isDecided:
			return nil, fmt.Errorf("%w: ledger %d has an outcome for order %v, but not the order that names its destination", ErrPruned, ledger, id)
		}
		isDecided, err = c.pollDecision(ctx, ledger, id)
		if err != nil {
			return nil, err
		}
	}
}

// findHeaderOfRetiredOrder returns nil unless ledger has a part of order id, and its destination is retired. The
// sources, which had all its items, may be retired too. The issuers then decide the order, and the header names them.
func (c *Client) findHeaderOfRetiredOrder(ctx context.Context, ledger label.LedgerID, id receipt.OrderID) *Request {
	var order receipt.PartialOrder
	err := c.Query(ctx, ledger, api.QueryPartialOrder, id[:], func(answer []byte) error {
		if _, err := order.DecodeAt(answer, 0); err != nil {
			return err
		}
		if computedID, err := order.ComputeID(c.Network()); err != nil || computedID != id || order.Validate(c.keyring.LedgerCount()) != nil {
			return fmt.Errorf("%w: a replica returned no valid part of order %v", ErrNotFound, id)
		}
		return nil
	})
	if err != nil || !c.keyring.RetiredLedgers().Contains(order.Header.Destination) {
		return nil
	}
	return &Request{Request: message.Request{Kind: message.RequestOrder, Order: receipt.Order{Header: order.Header}}, ID: id, isHeaderOnly: true}
}

// pollDecision watches id at ledger for up to requestPollInterval. It returns
// ErrNotFound as soon as the ledger can no longer get a record of id.
func (c *Client) pollDecision(ctx context.Context, ledger label.LedgerID, id receipt.OrderID) (isDecided bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestPollInterval)
	defer cancel()
	outcome, err := waitForResult(func(done func(Outcome, error)) {
		c.startWatch(newWatchOperation(ctx, id, ledger, done), label.Set{})
	})
	if err != nil {
		return false, err
	}
	if outcome.Status == Refused && outcome.certified == nil {
		return false, ErrNotFound
	}
	return outcome.certified != nil, nil
}

// VerifyInputs is for a result of GetOutcome, which cannot know how the order's inputs were found. It searches
// them again, and sets IsSearchUnverified if a record is unverified or contradicts the order.
func (c *Client) VerifyInputs(ctx context.Context, outcome *Outcome) {
	inputs := outcome.Event().Inputs
	if outcome.Status != Saved || len(inputs) == 0 {
		return
	}
	ids := make([]receipt.ID, len(inputs))
	for index := range inputs {
		ids[index] = inputs[index].ID
	}
	ctx, cancel := context.WithTimeout(ctx, inputSearchTimeout)
	defer cancel()
	found, err := c.LocateReceipts(ctx, ids...)
	outcome.IsSearchUnverified = err != nil
	for index, record := range found {
		if record.IsControllerUnverified || contradictsOrder(&record.ReceiptView, &inputs[index], outcome.Receipts) {
			outcome.IsSearchUnverified = true
		}
	}
}

// contradictsOrder reports whether view is live, although the order has spent input and view does not follow from outputs.
func contradictsOrder(view *message.ReceiptView, input *message.SettledInput, outputs []message.ReceiptView) bool {
	isAtSource := view.Status == message.StatusOutgoing && view.State.Controller == input.Source && view.State.Version == input.Version
	return view.Status.IsLive() && !isAtSource && !slices.ContainsFunc(outputs, func(output message.ReceiptView) bool {
		return output.State.ID == input.ID && output.State.Version <= view.State.Version && output.State.HasSameAsset(&view.State)
	})
}

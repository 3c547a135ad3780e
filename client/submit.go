package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// Submit sends a signed request and waits for its outcome, retrying across
// replicas and leaders. If ctx ends first, the outcome is Pending and the error
// is nil. With a non-nil error the outcome is also Pending. An order that
// fails CheckRoute is not sent. After ErrOverloaded, this call has had no effect.
func (c *Client) Submit(ctx context.Context, request *Request) (Outcome, error) {
	return c.getOutcomeOrSavedProof(ctx, c.loadProofOfOrder(request), func(ctx context.Context) (Outcome, error) {
		return c.waitForOutcome(request, func(done func(Outcome, error)) { c.SubmitAsync(ctx, request, done) })
	})
}

// SubmitAsync is Submit without a goroutine or timer per request. It calls done
// exactly once, possibly before it returns. done may start other asynchronous
// calls but must not block, and request may be reused once SubmitAsync returns. ctx is
// only polled, so many calls can share one at no cost.
func (c *Client) SubmitAsync(ctx context.Context, request *Request, done func(Outcome, error)) {
	if request.reservation != nil {
		done = request.reservation.wrapCallback(done)
	}
	if err := request.Validate(c.keyring.LedgerCount()); err != nil {
		done(Outcome{OrderID: request.ID}, fmt.Errorf("%w: %w", ErrInvalidRequest, err))
		return
	}
	if err := request.checkSigningIsComplete(); err != nil {
		done(Outcome{OrderID: request.ID}, err)
		return
	}
	if request.hasUncheckedNumbers {
		c.submitAfterNumberCheck(ctx, request, done)
		return
	}
	op := c.newOperation(ctx, request, done)
	if op.isOrder && !request.isNewAfterRetirement && c.keyring.RetiredLedgers().Intersects(request.listLedgers()) {
		c.startWatch(op, request.Order.Sources()) // An earlier call may have sent it.
		return
	}
	op.Encoded = request.AppendTo(op.expectedOutputs[len(op.expectedOutputs):])
	if len(op.Encoded) > message.MaxRequestSize && !request.Kind.HasPayload() {
		done(Outcome{OrderID: request.ID},
			fmt.Errorf("%w: size is %d bytes, limit is %d", ErrInvalidRequest, len(op.Encoded), message.MaxRequestSize))
		return
	}
	err := c.admitOperation(op, request)
	if err != nil {
		done(Outcome{OrderID: request.ID}, err)
		return
	}
	op.Abbreviations = request.EncodeAbbreviations()
	sources, decider := request.getRoute()
	unchecked := c.listUncheckedLedgers(sources, decider)
	if unchecked.IsEmpty() || request.AllowUnavailable {
		c.addTrackers(op, sources)
	} else {
		go c.addTrackersIfReady(op, sources, unchecked, request.isNew)
	}
}

// Watch waits for the outcome of request like Submit, but does not send it.
func (c *Client) Watch(ctx context.Context, request *Request) (Outcome, error) {
	return c.getOutcomeOrSavedProof(ctx, c.loadProofOfOrder(request), func(ctx context.Context) (Outcome, error) { return c.watchRequest(ctx, request) })
}

func (c *Client) watchRequest(ctx context.Context, request *Request) (Outcome, error) {
	if err := request.Validate(c.keyring.LedgerCount()); err != nil && !request.isHeaderOnly {
		return Outcome{OrderID: request.ID}, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	sources, _ := request.getRoute()
	return c.waitForOutcome(request, func(done func(Outcome, error)) { c.startWatch(c.newOperation(ctx, request, done), sources) })
}

func (c *Client) startWatch(op *operation, sources label.Set) {
	if err := c.acquireSlot(); err != nil {
		op.done(Outcome{OrderID: op.ID}, err)
		return
	}
	c.addTrackers(op, sources)
}

// addTrackersIfReady waits for a check of the readiness of unchecked.
func (c *Client) addTrackersIfReady(op *operation, sources, unchecked label.Set, isNew bool) {
	err := c.checkReadiness(op.Context, unchecked)
	if op.isOrder && !isNew && errors.Is(err, ErrLedgerRetired) {
		op.Encoded = nil // Another client may have sent it before the retirement, so it is only watched.
	} else if err != nil {
		c.inFlight.Add(-1)
		op.result, op.cause = tracking.Failed, err
		op.finishCall(c)
		return
	}
	c.addTrackers(op, sources)
}

func (c *Client) addTrackers(op *operation, sources label.Set) {
	if op.isOrder && !c.ignoresRetirements {
		c.startFaultMonitor()             // It finds the issuers to skip, and completeAfterRetirementCheck waits for it.
		c.hasRecentReport(op.Destination) // It renews the report that the outcome will need.
	}
	ledgers := sources.Subtract(c.keyring.RetiredLedgers())
	ledgers.Add(op.Destination)
	for ledger := range ledgers.All() {
		c.getSession(ledger).trackOperation(op, sources)
	}
	c.addRegistrations(op)
}

func (c *Client) addRegistrations(op *operation) {
	for issuer := range op.ListAwaitedIssuers().All() {
		c.getSession(issuer).trackRegistration(op)
	}
}

func (c *Client) waitForOutcome(request *Request, start func(done func(Outcome, error))) (Outcome, error) {
	outcome, err := waitForResult(start)
	request.ExplainRefusal(c.Manifest(), &outcome)
	return outcome, err
}

// waitForResult turns an asynchronous call into a blocking one.
func waitForResult[T any](start func(done func(T, error))) (result T, err error) {
	completed := make(chan struct{})
	start(func(value T, failure error) {
		result, err = value, failure
		close(completed)
	})
	<-completed
	return result, err
}

package client

import (
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/tracking"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

// largeOrderInputCount is about where a source starts to queue an order apart from the small ones.
const largeOrderInputCount = 40

// ShedError is the ErrOverloaded of an order that the client has not sent, because its earlier ones queue at Ledger.
type ShedError struct{ Ledger label.LedgerID }

func (e ShedError) Error() string {
	return fmt.Sprintf("%v: this client's orders queue for longer than MaxQueueDelay or their lifetime allows at ledger %d; this attempt sent nothing, and can be repeated",
		ErrOverloaded, e.Ledger)
}

// Unwrap returns ErrOverloaded.
func (ShedError) Unwrap() error { return ErrOverloaded }

// getLimiterRoute describes an order by its first input. Without its state, the source stands in for the issuer.
func (r *Request) getLimiterRoute() (route tracking.Route, isOrder bool) {
	if r.Kind != message.RequestOrder || len(r.Order.Items) == 0 || len(r.Order.Items[0].Inputs) == 0 {
		return route, false
	}
	source := r.Order.Items[0].Inputs[0].Source
	issuer := source
	if len(r.InputStates) > 0 && len(r.InputStates[0].Backing) > 0 {
		issuer = r.InputStates[0].Backing[0].Issuer
	}
	route.Ledgers = [...]label.LedgerID{source, r.Order.Header.Destination, issuer}
	var issuers label.Set
	for index := range r.InputStates {
		issuers = issuers.Union(r.InputStates[index].Backing.Issuers())
	}
	if sources, _ := r.getRoute(); sources.Len() > 1 || issuers.Len() > 1 {
		route.SetGroup(sources.Union(issuers))
	}
	route.IsLarge = r.Order.InputCount() > largeOrderInputCount
	route.Lifetime = time.Until(r.Order.Header.Deadline.Time())
	return route, true
}

// CheckLoad returns ErrOverloaded if Submit would shed request now. The request needs
// no ID or signature yet, so a caller can skip that work. CheckRoute includes this check.
func (c *Client) CheckLoad(request *Request) error {
	route, isOrder := request.getLimiterRoute()
	if !isOrder {
		return nil
	}
	bottleneck, isShed := c.limiter.CheckRoute(time.Since(clockOrigin), route)
	if isShed {
		return ShedError{bottleneck}
	}
	return nil
}

// admitOperation takes a slot for op and, if it submits an order, a permit. Its end releases both.
func (c *Client) admitOperation(op *operation, request *Request) error {
	err := c.checkNotRetired(request.listLedgers())
	if err != nil {
		return err
	}
	err = c.acquireSlot()
	route, isOrder := request.getLimiterRoute()
	if err != nil || !isOrder {
		return err
	}
	permit, bottleneck, isShed := c.limiter.AcquirePermit(time.Since(clockOrigin), route)
	if isShed {
		c.inFlight.Add(-1)
		return ShedError{bottleneck}
	}
	op.permit = permit
	return nil
}

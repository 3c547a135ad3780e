package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// BuildCancel returns the request that asks the destination of order to refuse it, unless it has settled. signer,
// which must then Sign the result, is a named signer of an input or the authority's key. Cancel does all of that.
func (c *Client) BuildCancel(order *Request, signer receipt.PublicKey, options Options) (*Request, error) {
	if order.Kind != message.RequestOrder {
		return nil, fmt.Errorf("%w: request %v has kind %v, and only an order can be cancelled", ErrInvalidRequest, order.ID, order.Kind)
	}
	if !slices.Contains(order.ListCancelSigners(c.Manifest()), signer) {
		return nil, fmt.Errorf("%w: %v is neither a signer of order %v nor the authority", ErrPermissionDenied, signer.Address(), order.ID)
	}
	content := message.Request{Kind: message.RequestCancel, Ledger: order.Order.Header.Destination, CancelledOrder: order.Order, Signer: signer}
	return c.buildRequest(content, options), nil
}

// Cancel asks the destination to refuse order, and waits for the outcome of order like Watch: Refused with
// message.ReasonCancelled, or the outcome that it had before. order needs no signatures, and need not have been submitted.
func (c *Client) Cancel(ctx context.Context, order *Request, signer Signer) (Outcome, error) {
	cancellation, err := c.BuildCancel(order, signer.PublicKey(), Options{})
	if err != nil {
		return Outcome{OrderID: order.ID}, err
	}
	cancellation.Sign(signer)
	return c.SubmitCancel(ctx, order, cancellation)
}

// CancelByID is Cancel for an order that a ledger has received. If none has, its result is that of GetOutcome.
// getSigner returns the Signer of one of the keys that may cancel the order, of which the authority's is the last.
func (c *Client) CancelByID(ctx context.Context, id receipt.OrderID, getSigner func(keys []receipt.PublicKey) (Signer, error)) (Outcome, error) {
	return c.resolveRequest(ctx, id, func(order *Request) (Outcome, error) {
		signer, err := getSigner(order.ListCancelSigners(c.Manifest()))
		if err != nil {
			return Outcome{OrderID: id}, err
		}
		return c.Cancel(ctx, order, signer)
	})
}

// SubmitCancel is Cancel for a signed result of BuildCancel.
func (c *Client) SubmitCancel(ctx context.Context, order, cancellation *Request) (Outcome, error) {
	if cancellation.Kind != message.RequestCancel || cancellation.CancelledOrder.ComputeID(c.Network()) != order.ID {
		return Outcome{OrderID: order.ID}, fmt.Errorf("%w: request %v does not cancel order %v", ErrInvalidRequest, cancellation.ID, order.ID)
	}
	result, err := c.Submit(ctx, cancellation)
	if result.Reason == message.ReasonClockSkew {
		err = fmt.Errorf("%w: the cancellation was refused: %s", ErrInvalidRequest, result.Reason.Describe())
	}
	if err != nil && !c.keyring.RetiredLedgers().Contains(cancellation.Ledger) {
		return Outcome{OrderID: order.ID, Reference: order.GetReference()}, err
	}
	// A cancellation that has expired or is pending leaves the order's outcome to report that.
	return c.Watch(ctx, order)
}

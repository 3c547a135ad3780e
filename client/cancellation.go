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
// An account needs its threshold, from the members of its AccountSigner and those who have called SignCancellation.
func (c *Client) Cancel(ctx context.Context, order *Request, signer Signer) (Outcome, error) {
	cancellation, err := c.BuildCancel(order, signer.PublicKey(), Options{})
	if err != nil {
		return Outcome{OrderID: order.ID}, err
	}
	if order.GetCancelSignature(signer.PublicKey()) != nil {
		cancellation = order.buildSharedCancellation(c.Network(), signer.PublicKey())
	}
	if err := cancellation.SignContext(ctx, signer); err != nil {
		return Outcome{OrderID: order.ID}, err
	}
	if signed := cancellation.GetAccountSignature(cancellation.Signer); signed != nil && signed.CountMissing() > 0 {
		return Outcome{OrderID: order.ID}, fmt.Errorf("%w: to cancel order %v, %s", ErrPermissionDenied, order.ID, describeMissingMembers(signed))
	}
	return c.SubmitCancel(ctx, order, cancellation)
}

// SignCancellation adds members' signatures on the cancellation of r, an order that their account must sign. An order
// file keeps them, so members who are elsewhere can reach the threshold for Cancel. It does not sign r itself.
func (r *Request) SignCancellation(ctx context.Context, network receipt.NetworkID, signer *AccountSigner) error {
	if !r.Order.HasSigner(signer.key) {
		return fmt.Errorf("%w: account %v is not a signer of order %v", ErrInvalidRequest, signer.key.Address(), r.ID)
	}
	cancellation := r.buildSharedCancellation(network, signer.key)
	err := cancellation.SignContext(ctx, signer)
	others := slices.DeleteFunc(slices.Clone(r.cancelSignatures), func(signed message.OwnerSignature) bool { return signed.Owner == signer.key })
	r.cancelSignatures = slices.Concat(others, cancellation.Signatures)
	return err
}

// GetCancelSignature is GetAccountSignature for the signatures of SignCancellation.
func (r *Request) GetCancelSignature(key receipt.PublicKey) *message.AccountSignature {
	if index := message.FindSignature(r.cancelSignatures, &key); index >= 0 {
		return r.cancelSignatures[index].Account
	}
	return nil
}

// buildSharedCancellation returns the cancellation that every member of an account derives from r, with their signatures so far.
func (r *Request) buildSharedCancellation(network receipt.NetworkID, account receipt.PublicKey) *Request {
	header := &r.Order.Header
	cancellation := NewRequest(network, message.Request{Kind: message.RequestCancel, Ledger: header.Destination, Deadline: header.Deadline, CancelledOrder: r.Order, Signer: account})
	if signed := r.GetCancelSignature(account); signed != nil {
		cancellation.addSignature(message.OwnerSignature{Owner: account, Account: signed})
	}
	return cancellation
}

func (r *Request) addVerifiedCancelSignatures(network receipt.NetworkID, signatures []message.OwnerSignature) error {
	for _, signed := range signatures {
		if signed.Account == nil || !r.Order.HasSigner(signed.Owner) || r.GetCancelSignature(signed.Owner) != nil {
			return fmt.Errorf("cancel_signatures: %v is repeated, or is not an account that signs order %v", signed.Owner.Address(), r.ID)
		}
		if err := r.buildSharedCancellation(network, signed.Owner).addVerifiedSignatures([]message.OwnerSignature{signed}); err != nil {
			return fmt.Errorf("cancel_signatures: %w", err)
		}
		r.cancelSignatures = append(r.cancelSignatures, signed)
	}
	return nil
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

package wallet

import (
	"context"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

// CancelOrder asks the destination to refuse order, and returns the outcome of order. It signs with the key that keyName,
// a name or an address, selects. If keyName is empty, it takes the first available key of a signer, or else the authority's.
func (w *Wallet) CancelOrder(ctx context.Context, order *client.Request, keyName string) (client.Outcome, error) {
	signer, err := w.FindCancelSigner(order.ListCancelSigners(w.Client.Manifest()), keyName)
	if err != nil {
		return client.Outcome{OrderID: order.ID}, err
	}
	return w.Client.Cancel(ctx, order, signer)
}

// CancelOrderByID is CancelOrder for an order that a ledger has received.
func (w *Wallet) CancelOrderByID(ctx context.Context, id receipt.OrderID, keyName string) (client.Outcome, error) {
	return w.Client.CancelByID(ctx, id, func(keys []receipt.PublicKey) (client.Signer, error) { return w.FindCancelSigner(keys, keyName) })
}

// FindCancelSigner returns the signer of CancelOrder among keys, a result of client.Request.ListCancelSigners.
func (w *Wallet) FindCancelSigner(keys []receipt.PublicKey, keyName string) (client.Signer, error) {
	if keyName != "" {
		publicKey, err := w.parseCurrentOwner(keyName)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(keys, publicKey) {
			return nil, fmt.Errorf("%w: %s is neither a signer of the order nor the authority", client.ErrPermissionDenied, keyName)
		}
		return w.FindSigner(publicKey)
	}
	signers, err := w.listAvailableSigners(keys)
	if err != nil {
		return nil, err
	}
	if len(signers) == 0 {
		return nil, fmt.Errorf("%w: a cancellation needs the key of one of the order's signers or of the authority, and none is available", client.ErrPermissionDenied)
	}
	return signers[0], nil
}

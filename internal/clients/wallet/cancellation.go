package wallet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/receipt"
)

// CancelOrder asks the destination to refuse order, and returns the outcome of order. It signs with the key that keyName,
// a name or an address, selects. If keyName is empty, it takes the first available key of a signer, or else the authority's.
func (w *Wallet) CancelOrder(ctx context.Context, order *client.Request, keyName string) (client.Outcome, error) {
	signer, err := w.FindCancelSigner(order, keyName)
	if err != nil {
		return client.Outcome{OrderID: order.ID}, err
	}
	return w.Client.Cancel(ctx, order, signer)
}

// CancelOrderByID is CancelOrder for an order that a ledger has received.
func (w *Wallet) CancelOrderByID(ctx context.Context, id receipt.OrderID, keyName string) (client.Outcome, error) {
	return w.Client.CancelByID(ctx, id, func(keys []receipt.PublicKey) (client.Signer, error) { return w.findCancelSigner(keys, nil, keyName) })
}

// FindCancelSigner returns the signer of CancelOrder.
func (w *Wallet) FindCancelSigner(order *client.Request, keyName string) (client.Signer, error) {
	return w.findCancelSigner(order.ListCancelSigners(w.Client.Manifest()), order, keyName)
}

// findCancelSigner takes a result of client.Request.ListCancelSigners. order may be nil. The members who have signed its cancellation count.
func (w *Wallet) findCancelSigner(keys []receipt.PublicKey, order *client.Request, keyName string) (client.Signer, error) {
	var accountError error
	findSigner := func(key receipt.PublicKey) (client.Signer, error) {
		signer, err := w.findSignerOfMembers(key, order, func(account *receipt.Account) int {
			if order != nil && order.GetCancelSignature(key) != nil {
				return order.GetCancelSignature(key).CountMissing()
			}
			return account.Threshold
		})
		if err != nil && key.IsAccount() {
			err = fmt.Errorf("%w; members who are elsewhere add theirs to the order file with 'tessera order sign --cancel' or POST /v1/orders/sign?cancel=true", err)
			accountError = cmp.Or(accountError, err)
		}
		return signer, err
	}
	if keyName != "" {
		publicKey, err := w.parseCurrentOwner(keyName)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(keys, publicKey) {
			return nil, fmt.Errorf("%w: %s is neither a signer of the order nor the authority", client.ErrPermissionDenied, keyName)
		}
		return findSigner(publicKey)
	}
	signers, err := collectSigners(keys, findSigner)
	if err != nil {
		return nil, err
	}
	if len(signers) == 0 && accountError != nil {
		return nil, accountError
	}
	if len(signers) == 0 {
		return nil, fmt.Errorf("%w: a cancellation needs the key of one of the order's signers or of the authority, and none is available", client.ErrPermissionDenied)
	}
	return signers[0], nil
}

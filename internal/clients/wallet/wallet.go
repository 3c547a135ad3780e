// Package wallet turns operations as users write them, with key names, operator
// names and units, into requests signed with the keys of a profile directory.
// The command line and the gateway share it.
package wallet

import (
	"context"
	"fmt"
	"sync"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Wallet is a profile and a client of its network.
type Wallet struct {
	Client  *client.Client
	Profile identity.Profile
	// signers caches FindSigner, which otherwise reads every key file.
	signers sync.Map
}

// NewInputError returns an error in a user's input, which matches client.ErrInvalidRequest.
func NewInputError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", client.ErrInvalidRequest, fmt.Errorf(format, arguments...))
}

// ErrMalformedValue marks the input errors that do not depend on the profile or
// the network: an invalid receipt ID, quantity or deadline.
var ErrMalformedValue = fmt.Errorf("%w", client.ErrInvalidRequest)

func newValueError(cause error) error { return fmt.Errorf("%w: %w", ErrMalformedValue, cause) }

// ParseLedger resolves a ledger number or an operator name.
func (w *Wallet) ParseLedger(name LedgerName) (label.LedgerID, error) {
	ledger, err := w.Client.Manifest().FindLedger(string(name))
	if err != nil {
		return 0, NewInputError("%w", err)
	}
	return ledger, nil
}

// ParseOwner resolves a hexadecimal public key or the name of one of the profile's keys.
func (w *Wallet) ParseOwner(text string) (receipt.PublicKey, error) {
	if publicKey, err := receipt.ParsePublicKey(text); err == nil {
		return publicKey, nil
	}
	key, err := w.Profile.LoadKey(text)
	if err != nil {
		return receipt.PublicKey{}, NewInputError("owner is neither a public key of 64 hexadecimal digits nor a key name: %w", err)
	}
	return identity.GetPublicKey(key), nil
}

// FindSigner returns the signer of publicKey, if the profile has its private key.
func (w *Wallet) FindSigner(publicKey receipt.PublicKey) (client.Signer, error) {
	if cached, found := w.signers.Load(publicKey); found {
		return cached.(client.Signer), nil
	}
	signer, err := client.LoadSigner(w.Profile.Directory, publicKey)
	if err != nil {
		return nil, err
	}
	w.signers.Store(publicKey, signer)
	return signer, nil
}

func (w *Wallet) signAsOwners(request *client.Request, owners ...receipt.PublicKey) error {
	for _, owner := range owners {
		signer, err := w.FindSigner(owner)
		if err != nil {
			return fmt.Errorf("sign as owner: %w", err)
		}
		request.Sign(signer)
	}
	return nil
}

// signOrder takes the results of one of the client's Build methods.
func (w *Wallet) signOrder(request *client.Request, err error) (*client.Request, error) {
	if err != nil {
		return nil, err
	}
	return request, w.signAsOwners(request, request.Order.AppendOwners(nil)...)
}

func (w *Wallet) signAsOperator(request *client.Request) (*client.Request, error) {
	manifest := w.Client.Manifest()
	if err := request.Validate(len(manifest.Ledgers)); err != nil {
		return nil, NewInputError("%w", err)
	}
	signer, err := w.FindSigner(manifest.Ledgers[request.Ledger].OperatorKey)
	if err != nil {
		return nil, fmt.Errorf("sign as operator of %s: %w", manifest.DescribeLedger(request.Ledger), err)
	}
	request.SignAsOperator(signer)
	return request, nil
}

// IssueWarrants submits one request for warrants, signed as the operator of ledger.
func (w *Wallet) IssueWarrants(ctx context.Context, ledger label.LedgerID, warrants []message.Warrant) (client.Outcome, error) {
	request, err := w.signAsOperator(w.Client.BuildIssue(ledger, warrants, client.Options{}))
	if err != nil {
		return client.Outcome{}, err
	}
	return w.Client.Submit(ctx, request)
}

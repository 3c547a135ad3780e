// Package wallet turns operations as users write them, with key names, operator
// names and units, into requests signed with the keys of a profile directory.
// The command line and the gateway share it.
package wallet

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// Locator is a faster client.Client.LocateReceipts.
type Locator interface {
	LocateReceipts(ctx context.Context, ids ...receipt.ID) ([]client.Receipt, error)
}

// Wallet is a profile and a client of its network.
type Wallet struct {
	Client  *client.Client
	Profile identity.Profile
	// Locator, unless nil, searches for the inputs of operations.
	Locator Locator
	// AuthorizeSigning, unless nil, is called before each use of a key, and prevents it with an error.
	AuthorizeSigning func() error

	keys keyCache
	// parent is the wallet that this one is derived from. It signs only with allowedSigners, unless that is nil.
	parent         *Wallet
	allowedSigners map[receipt.PublicKey]bool
	// parsedOwners is set by FreezeOwners. It maps the valid arguments of ParseOwner to their results.
	parsedOwners *sync.Map
	// deferredNames is set within BuildRequest.
	deferredNames *deferredNames
}

func (w *Wallet) getKeyCache() *keyCache {
	if w.parent != nil {
		return w.parent.getKeyCache()
	}
	return &w.keys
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
	ledger, err := w.Client.FindLedger(string(name))
	if err != nil {
		return 0, NewInputError("%w", err)
	}
	return ledger, nil
}

// IssueWarrants submits one request for warrants, signed as the operator of ledger.
// The caller runs CheckWarrantNumbers for its whole list first.
func (w *Wallet) IssueWarrants(ctx context.Context, ledger label.LedgerID, warrants []message.Warrant) (client.Outcome, error) {
	return w.submitAsOperator(ctx, w.Client.BuildIssue(ledger, warrants, client.Options{LiteralNumbers: true}))
}

// CheckWarrantNumbers adds the user's options to the errors of client.CheckWarrantNumbers that a retry does not resolve.
func (w *Wallet) CheckWarrantNumbers(ctx context.Context, ledger label.LedgerID, warrants []message.Warrant, list client.WarrantList) error {
	err := w.Client.CheckWarrantNumbers(ctx, ledger, warrants, list)
	if errors.Is(err, client.ErrMisdecodedWarrant) || errors.Is(err, client.ErrPermissionDenied) {
		return fmt.Errorf("%w\nuse the numbers of the original list; if the warrants are new, pass --literal-numbers, or literal_numbers=true to a gateway", err)
	}
	return err
}

// AcceptWarrantGaps submits the request of client.BuildAcceptWarrantGaps, signed as the operator of ledger.
func (w *Wallet) AcceptWarrantGaps(ctx context.Context, ledger label.LedgerID, gapCount uint64) (client.Outcome, error) {
	return w.submitAsOperator(ctx, w.Client.BuildAcceptWarrantGaps(ledger, gapCount, client.Options{}))
}

func (w *Wallet) submitAsOperator(ctx context.Context, request *client.Request) (client.Outcome, error) {
	signed, err := w.signAsOperator(ctx, request)
	if err != nil {
		return client.Outcome{}, err
	}
	return w.Client.Submit(ctx, signed)
}

package wallet

import (
	"context"
	"errors"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

const warrantTimeout = time.Second

// LookUpWarrant returns the warrant that view was issued for. It returns nil for
// the output of a merge or split, and if the issuer does not answer promptly: a
// receipt stays readable while its issuer is down.
func (w *Wallet) LookUpWarrant(ctx context.Context, view *message.ReceiptView) *message.WarrantDetails {
	ctx, cancel := context.WithTimeout(ctx, warrantTimeout)
	defer cancel()
	warrant, err := w.Client.GetWarrant(ctx, &view.State)
	if err != nil {
		return nil
	}
	return &warrant
}

// GetHistory returns the history of the receipt that FindReceipts selects.
func (w *Wallet) GetHistory(ctx context.Context, ledger LedgerName, idText string) (client.History, error) {
	found, err := w.findKnownReceipts(ctx, ledger, idText)
	if err != nil {
		return client.History{}, err
	}
	return w.Client.GetHistory(ctx, found[0].Ledger, found[0].State.ID)
}

// ExportProof returns a proof file of the receipt that FindReceipts selects.
func (w *Wallet) ExportProof(ctx context.Context, ledger LedgerName, idText string) ([]byte, error) {
	found, err := w.findKnownReceipts(ctx, ledger, idText)
	if err != nil {
		return nil, err
	}
	return w.Client.ExportProof(ctx, found[0].Ledger, found[0].State.ID)
}

// ParseScope resolves whose receipts to list or follow, with the signer if the
// profile has that key, and where: on one ledger or, if ledger is empty, on all.
func (w *Wallet) ParseScope(ownerText string, ledger LedgerName) (owner client.Owner, ledgers label.Set, err error) {
	if owner.PublicKey, err = w.ParseOwner(ownerText); err != nil {
		return owner, ledgers, err
	}
	if owner.Signer, err = w.FindSigner(owner.PublicKey); err != nil && !errors.Is(err, identity.ErrKeyNotFound) {
		return owner, ledgers, err
	}
	if ledger == "" {
		return owner, label.NewRangeSet(w.Client.Keyring().LedgerCount()), nil
	}
	ledgerID, err := w.ParseLedger(ledger)
	return owner, label.NewSet(ledgerID), err
}

package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/listing"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const warrantTimeout = time.Second

// LookUpWarrant returns the warrant that view was issued for. It returns nil for
// the output of a merge or split, and if the issuer does not answer promptly: a
// receipt stays readable while its issuer is down. An indivisible lot then has only the number.
func (w *Wallet) LookUpWarrant(ctx context.Context, view *message.ReceiptView) *message.WarrantDetails {
	ctx, cancel := context.WithTimeout(ctx, warrantTimeout)
	defer cancel()
	warrant, err := w.Client.GetWarrant(ctx, &view.State)
	switch {
	case err == nil:
		return &warrant
	case view.State.Terms.IsIndivisible():
		return &message.WarrantDetails{Number: view.State.Terms.Warrant}
	}
	return nil
}

// GetHistory returns the history of the receipt that FindReceipts selects, and that receipt. The result of
// RestrictSigners gets order IDs and references only of its own trades, whatever the certificate permits.
func (w *Wallet) GetHistory(ctx context.Context, ledger LedgerName, idText string) (client.History, client.Receipt, error) {
	found, err := w.findKnownReceipts(ctx, ledger, w.Client.LocateReceipts, idText)
	if err != nil {
		return client.History{}, client.Receipt{}, err
	}
	history, err := w.Client.GetHistory(ctx, found[0].Ledger, found[0].ComputeKey())
	if w.allowedSigners != nil {
		for index := range history.Events {
			history.Events[index].Details.ID = receipt.OrderID{}
		}
	}
	w.Client.AddOrderIDs(ctx, history.Events, w.listOwnOwners(history.Events)...)
	w.Client.AddReferences(ctx, history.Events)
	return history, found[0], err
}

// listOwnOwners returns the owners and holders in events that w can sign for.
func (w *Wallet) listOwnOwners(events []client.Event) (owners []client.Owner) {
	findSigner, isSeen := w.newSignerIndex(), map[client.Owner]bool{}
	for _, event := range events {
		for _, view := range event.Details.Receipts {
			parties := []client.Owner{{PublicKey: view.State.Owner}}
			if view.State.Terms.HasLock() {
				parties = append(parties, client.Owner{PublicKey: view.State.Terms.Lock.Holder, AsHolder: true})
			}
			for _, party := range parties {
				if signer := findSigner(party.PublicKey); signer != nil && !isSeen[party] {
					isSeen[party] = true
					party.Signer = signer
					owners = append(owners, party)
				}
			}
		}
	}
	return owners
}

// ExportProof returns a proof file of the receipt that FindReceipts selects.
func (w *Wallet) ExportProof(ctx context.Context, ledger LedgerName, idText string) ([]byte, error) {
	found, err := w.findKnownReceipts(ctx, ledger, w.Client.LocateReceipts, idText)
	if err != nil {
		return nil, err
	}
	return w.Client.ExportProof(ctx, found[0].Ledger, found[0].ComputeKey())
}

// ParseScope resolves whose receipts to list or follow, with the signer if the
// profile has that key or one of its members, and where: on one ledger or, if ledger is empty, on all visible ones.
func (w *Wallet) ParseScope(ctx context.Context, ownerText string, ledger LedgerName) (owner client.Owner, ledgers label.Set, err error) {
	owner.PublicKey, err = w.parseCurrentOwner(ownerText)
	if err != nil {
		return owner, ledgers, err
	}
	owner.Signer, err = w.findPartialSigner(owner.PublicKey, nil)
	if err != nil && !errors.Is(err, identity.ErrKeyNotFound) {
		return owner, ledgers, err
	}
	if ledger == "" {
		return owner, w.Client.ListVisibleLedgers(ctx, owner), nil
	}
	ledgerID, err := w.ParseLedger(ledger)
	return owner, label.NewSet(ledgerID), err
}

// FindReceipts reads receipts at ledger or, if it is empty, at their controllers.
// It verifies their taint, and returns them also with client.ErrTaintUnverified.
func (w *Wallet) FindReceipts(ctx context.Context, ledger LedgerName, idTexts ...string) ([]client.Receipt, error) {
	found, err := w.readReceipts(ctx, ledger, idTexts, w.Client.FindReceipts)
	if err == nil && ledger != "" {
		err = w.Client.AddTaint(ctx, found)
	}
	return found, err
}

// FindVariant is FindReceipts for the record of one ID at ledger that has variant, even if that is a forgery.
func (w *Wallet) FindVariant(ctx context.Context, ledger LedgerName, idText string, variant receipt.Variant) ([]client.Receipt, error) {
	ids, err := parseReceiptIDs([]string{idText})
	if err != nil {
		return nil, err
	}
	ledgerID, err := w.ParseLedger(ledger)
	if err != nil {
		return nil, err
	}
	view, err := listing.ReadVariant(ctx, w.Client, ledgerID, ids[0], variant)
	if err != nil {
		return nil, err
	}
	found := []client.Receipt{{ReceiptView: view, Ledger: ledgerID}}
	return found, w.Client.AddTaint(ctx, found)
}

type searchFunc func(context.Context, ...receipt.ID) ([]client.Receipt, error)

// readReceipts reads receipts at ledger or, if it is empty, calls search.
func (w *Wallet) readReceipts(ctx context.Context, ledger LedgerName, idTexts []string, search searchFunc) ([]client.Receipt, error) {
	if len(idTexts) == 0 || len(idTexts) > receipt.MaxInputs {
		return nil, NewInputError("receipt count is %d, expected 1 to %d", len(idTexts), receipt.MaxInputs)
	}
	ids, err := parseReceiptIDs(idTexts)
	if err != nil {
		return nil, err
	}
	if ledger == "" {
		return search(ctx, ids...)
	}
	ledgerID, err := w.ParseLedger(ledger)
	if err != nil {
		return nil, err
	}
	return w.Client.LocateReceiptsAt(ctx, ledgerID, ids...)
}

func parseReceiptIDs(texts []string) (ids []receipt.ID, err error) {
	ids = make([]receipt.ID, len(texts))
	for index, text := range texts {
		ids[index], err = receipt.ParseID(text)
		if err != nil {
			return nil, newValueError(err)
		}
	}
	return ids, nil
}

func (w *Wallet) findKnownReceipts(ctx context.Context, ledger LedgerName, search searchFunc, idTexts ...string) ([]client.Receipt, error) {
	found, err := w.readReceipts(ctx, ledger, idTexts, search)
	for _, record := range found {
		if record.Status != message.StatusUnknown {
			continue
		}
		err = fmt.Errorf("%w: receipt %v is UNKNOWN", client.ErrNotFound, record.State.ID)
		if !record.Retired.IsEmpty() {
			err = fmt.Errorf("%w, but the retired ledgers %v may have held it", err, record.Retired)
		}
		return nil, err
	}
	return found, err
}

// findInputs returns the current states of receipts. For a spent receipt it
// returns the last state, so that a double spend gets a certified refusal. It sets options.IsSearchUnverified.
func (w *Wallet) findInputs(ctx context.Context, ledger LedgerName, options *client.Options, idTexts ...string) ([]receipt.State, error) {
	found, err := w.locateInputs(ctx, ledger, idTexts)
	if err != nil {
		return nil, err
	}
	return w.getInputStates(ctx, found, options)
}

func (w *Wallet) locateInputs(ctx context.Context, ledger LedgerName, idTexts []string) ([]client.Receipt, error) {
	search := w.Client.LocateReceipts
	if w.Locator != nil {
		search = w.Locator.LocateReceipts
	}
	return waitForOpenOrders(ctx, func(ctx context.Context) ([]client.Receipt, error) {
		return w.findKnownReceipts(ctx, ledger, search, idTexts...)
	})
}

func (w *Wallet) getInputStates(ctx context.Context, found []client.Receipt, options *client.Options) (_ []receipt.State, err error) {
	states := make([]receipt.State, len(found))
	for index, input := range found {
		options.IsSearchUnverified = options.IsSearchUnverified || input.IsControllerUnverified
		if input.Status == message.StatusReclaimed {
			return nil, NewInputError("receipt %v is RECLAIMED; use the receipts that replace it: %v", input.State.ID, input.ReclaimedAs)
		}
		if input.Status.IsLive() {
			states[index] = input.State
			continue
		}
		states[index], err = w.Client.GetLastState(ctx, &input)
		if err != nil {
			return nil, NewInputError("receipt %v is %v, expected ACTIVE: %w", input.State.ID, input.Status, err)
		}
	}
	return states, nil
}

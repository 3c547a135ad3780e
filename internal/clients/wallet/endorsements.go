package wallet

import (
	"context"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/client/endorsement"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/label"
)

// Endorsements selects receipts to endorse, each independently of the others.
type Endorsements struct {
	Terms
	Receipts []string `json:"receipts"`
	// ExposedTo selects the endorsable receipts of that ledger's exposure. It excludes Receipts.
	ExposedTo LedgerName `json:"exposed_to"`
	// Ledger, unless empty, is the controller.
	Ledger LedgerName `json:"ledger"`
}

// EndorseReceipts endorses selection. Without a controller, an exposure is
// measured at each ledger whose operator w can sign for.
func (w *Wallet) EndorseReceipts(ctx context.Context, selection *Endorsements) (result endorsement.Result, err error) {
	if (selection.ExposedTo == "") == (len(selection.Receipts) == 0) {
		return result, NewInputError("expected either receipts or exposed_to")
	}
	endorser := endorsement.Endorser{Client: w.Client, FindOperator: w.findOperator}
	endorser.Options, err = selection.parseOptions()
	if err != nil {
		return result, err
	}
	var controllers []label.LedgerID
	if selection.Ledger != "" {
		controller, err := w.ParseLedger(selection.Ledger)
		if err != nil {
			return result, err
		}
		controllers = append(controllers, controller)
	}
	operated := w.listOperatedLedgers()
	ids, err := parseReceiptIDs(selection.Receipts)
	switch {
	case err != nil:
		return result, err
	case operated.IsEmpty():
		return result, fmt.Errorf("%w: an endorsement needs the key of a ledger's operator", identity.ErrKeyNotFound)
	case len(ids) > 0 && controllers == nil:
		return endorser.EndorseReceipts(ctx, ids...)
	case len(ids) > 0:
		return endorser.EndorseReceiptsAt(ctx, controllers[0], ids...), nil
	}
	suspect, err := w.ParseLedger(selection.ExposedTo)
	if controllers == nil {
		controllers = slices.Collect(operated.Subtract(label.NewSet(suspect)).All())
	}
	if err != nil || len(controllers) == 0 {
		return result, err
	}
	return endorser.EndorseExposed(ctx, suspect, controllers...)
}

func (w *Wallet) listOperatedLedgers() (operated label.Set) {
	findSigner := w.newSignerIndex()
	for index, ledger := range w.Client.Manifest().Ledgers {
		if findSigner(ledger.OperatorKey) != nil {
			operated.Add(label.LedgerID(index))
		}
	}
	return operated
}

func (w *Wallet) findOperator(ledger label.LedgerID) (client.Signer, error) {
	manifest := w.Client.Manifest()
	signer, err := w.FindSigner(manifest.Ledgers[ledger].OperatorKey)
	if err != nil {
		return nil, fmt.Errorf("sign as operator of %s: %w", manifest.DescribeLedger(ledger), err)
	}
	return signer, nil
}

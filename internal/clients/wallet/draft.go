package wallet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// DefaultDraftDeadline leaves time to pass an order between its signers.
const DefaultDraftDeadline = "30m"

// Draft is an unsigned request that several parties sign: transfers to several
// owners, such as a swap or a delivery against payment, a redemption, a split or a change of terms. It has exactly one of them.
type Draft struct {
	OrderTerms
	ToLedger  LedgerName      `json:"to_ledger"`
	Transfers []DraftTransfer `json:"transfers"`
	// Payments may accompany Transfers.
	Payments []Payment `json:"payments"`
	// Redeem is the ID of a receipt to redeem.
	Redeem string `json:"redeem"`
	// Split is the ID of a receipt to divide into Quantities and the remainder.
	Split      string   `json:"split"`
	Quantities []string `json:"quantities"`
	// These have the IDs of receipts at one ledger. LockTerms belongs to Lock, and ToOwner to Reassign.
	Lock     []string `json:"lock"`
	Unlock   []string `json:"unlock"`
	Freeze   []string `json:"freeze"`
	Unfreeze []string `json:"unfreeze"`
	Reassign []string `json:"reassign"`
	LockTerms
	ToOwner string `json:"to_owner"`
}

// DraftTransfer gives one receipt to an owner.
type DraftTransfer struct {
	Receipt string `json:"receipt"`
	ToOwner string `json:"to_owner"`
	Preconditions
}

// BuildDraft reads the inputs of draft and returns its unsigned request. It fails with a *client.TermsError if their terms exclude it.
func (w *Wallet) BuildDraft(ctx context.Context, draft *Draft) (request *client.Request, err error) {
	changes := draft.listTermChanges()
	err = draft.checkFields(len(changes))
	switch {
	case err != nil:
	case draft.Redeem != "":
		request, err = w.buildRedemptionDraft(ctx, draft)
	case draft.Split != "":
		request, err = (&Split{OrderTerms: draft.OrderTerms, Receipt: draft.Split, Quantities: draft.Quantities}).buildUnsigned(ctx, w, nil)
	case len(changes) > 0:
		request, err = w.buildSingleOrder(ctx, changes[0], nil)
	default:
		request, err = w.buildTransferDraft(ctx, draft)
	}
	if err != nil {
		return nil, err
	}
	return request, cmp.Or(request.CheckTerms(w.Client.Manifest()), w.addDefinitions(request))
}

func (d *Draft) listTermChanges() []BatchOperation {
	selectReceipts := func(ids []string) Selection { return Selection{d.Terms, d.Preconditions, ids, d.FromLedger} }
	return slices.DeleteFunc([]BatchOperation{
		&Lock{selectReceipts(d.Lock), d.LockTerms, d.AllowTainted}, &Unlock{selectReceipts(d.Unlock)},
		&Freeze{selectReceipts(d.Freeze)}, &Unfreeze{selectReceipts(d.Unfreeze)}, &Reassign{selectReceipts(d.Reassign), d.ToOwner},
	}, func(operation BatchOperation) bool { return operation.GetSelection().Receipts == nil })
}

// checkFields rejects each field that the operation of d would ignore.
func (d *Draft) checkFields(changeCount int) error {
	hasOrderFields := d.Trust != nil || d.Fast || d.Confirmed
	return findConflict([]fieldConflict{
		{d.Payments != nil && (changeCount > 0 || d.Split != "" || d.Redeem != ""), "payments can accompany only transfers"},
		{d.Payments != nil && d.Transfers == nil && (d.FromOwner != nil || d.ExpectedVersion != nil || d.FromLedger != ""), "from_owner, expected_version and from_ledger apply to transfers, and not to payments"},
		{len(d.Payments) > receipt.MaxInputs, fmt.Sprintf("payments has %d values, limit is %d", len(d.Payments), receipt.MaxInputs)},
		{d.Redeem != "" && (d.Transfers != nil || d.ToLedger != "" || hasOrderFields || d.AllowTainted), "redeem excludes transfers, to_ledger, trust, fast, confirmed and allow_tainted"},
		{changeCount > 1 || changeCount == 1 && d.Split != "" || (changeCount == 1 || d.Split != "") && (d.Redeem != "" || d.Transfers != nil),
			"expected only one of transfers, redeem, split, lock, unlock, freeze, unfreeze and reassign"},
		{(changeCount > 0 || d.Split != "") && d.ToLedger != "", "a split or a change of terms keeps the ledger, so it excludes to_ledger"},
		{changeCount > 0 && hasOrderFields, "a change of terms excludes trust, fast and confirmed"},
		{d.Split == "" && d.Quantities != nil, "quantities needs split"},
		{d.Lock == nil && d.LockTerms != LockTerms{}, "holder, purpose and expires need lock"},
		{d.Reassign == nil && d.ToOwner != "", "to_owner needs reassign"},
	})
}

func (w *Wallet) buildTransferDraft(ctx context.Context, draft *Draft) (*client.Request, error) {
	transfer := Transfer{OrderTerms: draft.OrderTerms, ToLedger: draft.ToLedger}
	for _, item := range draft.Transfers {
		transfer.Receipts = append(transfer.Receipts, item.Receipt)
	}
	resolved, err := transfer.resolveFields(ctx, w, draft.Payments)
	if err != nil {
		return nil, err
	}
	for index, item := range draft.Transfers {
		resolved.newOwners[index], err = w.ParseOwner(item.ToOwner)
		if err != nil {
			return nil, err
		}
		var options client.Options
		if err := w.parsePreconditions(&item.Preconditions, &options); err != nil {
			return nil, err
		}
		if err := options.CheckInputs(resolved.states[index : index+1]); err != nil {
			return nil, err
		}
	}
	return resolved.buildTransfers(ctx, w)
}

func (w *Wallet) buildRedemptionDraft(ctx context.Context, draft *Draft) (*client.Request, error) {
	redeem := Redeem{Preconditions: draft.Preconditions}
	redeem.Terms, redeem.Receipt, redeem.Ledger = draft.Terms, draft.Redeem, draft.FromLedger
	request, err := redeem.buildUnsigned(ctx, w, nil)
	if err != nil {
		return nil, err
	}
	// The ledger would refuse this too, but only after both parties have signed.
	if state := &request.InputStates[0]; state.Backing.Issuers() != label.NewSet(state.Controller) {
		return nil, NewInputError("receipt %v is at ledger %d and has the issuers %v, expected it at its only issuer: transfer it there, after a split by issuer if it has several",
			state.ID, state.Controller, state.Backing.Issuers())
	}
	return request, nil
}

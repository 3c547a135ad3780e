package wallet

import (
	"context"
	"errors"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// DefaultDraftDeadline leaves time to pass an order between its signers.
const DefaultDraftDeadline = "30m"

// Draft is an unsigned request that several parties sign: transfers to several
// owners, such as a swap, or a redemption.
type Draft struct {
	OrderTerms
	ToLedger  LedgerName      `json:"to_ledger"`
	Transfers []DraftTransfer `json:"transfers"`
	// Redeem is the ID of a receipt to redeem. It excludes Transfers.
	Redeem string `json:"redeem"`
}

// DraftTransfer gives one receipt to an owner.
type DraftTransfer struct {
	Receipt string `json:"receipt"`
	ToOwner string `json:"to_owner"`
	Preconditions
}

// BuildDraft reads the inputs of draft and returns its unsigned request.
func (w *Wallet) BuildDraft(ctx context.Context, draft *Draft) (*client.Request, error) {
	if draft.Redeem != "" {
		return w.buildRedemptionDraft(ctx, draft)
	}
	transfer := Transfer{OrderTerms: draft.OrderTerms, ToLedger: draft.ToLedger}
	for _, item := range draft.Transfers {
		transfer.Receipts = append(transfer.Receipts, item.Receipt)
	}
	resolved, err := transfer.resolveFields(ctx, w)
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
	return resolved.buildTransfers(w)
}

func (w *Wallet) buildRedemptionDraft(ctx context.Context, draft *Draft) (*client.Request, error) {
	if draft.Transfers != nil || draft.ToLedger != "" || draft.Trust != nil || draft.Fast || draft.Confirmed || draft.AllowTainted {
		return nil, newValueError(errors.New("redeem excludes transfers, to_ledger, trust, fast, confirmed and allow_tainted"))
	}
	redeem := Redeem{Preconditions: draft.Preconditions}
	redeem.Terms, redeem.Receipt, redeem.Ledger = draft.Terms, draft.Redeem, draft.FromLedger
	request, err := redeem.buildUnsigned(ctx, w)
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

// SignDraft signs request with the key that keyName, a name or an address, selects.
// If keyName is empty, w must have the key of exactly one signer, so that an
// order's author cannot obtain a further key's signature unnoticed.
func (w *Wallet) SignDraft(manifest *proof.Manifest, request *client.Request, keyName string) error {
	if request.Kind == message.RequestOrder && !request.Order.Header.NamesIssuers() {
		return NewInputError("order %v was created by an earlier release, so every ledger refuses it; create it again", request.ID)
	}
	candidates := request.ListSigners(manifest)
	if keyName != "" {
		publicKey, err := w.parseCurrentOwner(keyName)
		if err != nil {
			return err
		}
		if !slices.Contains(candidates, publicKey) {
			return NewInputError("%s is not a signer of order %v", keyName, request.ID)
		}
		return w.signAsOwners(request, publicKey)
	}
	signers, err := w.listAvailableSigners(candidates)
	if err != nil {
		return err
	}
	if len(signers) == 0 {
		return NewInputError("no available key is a signer of order %v; send the file to a party that 'order show' lists", request.ID)
	}
	if len(signers) > 1 {
		return NewInputError("the keys of %d signers of order %v are available, expected 1: name the key to sign with", len(signers), request.ID)
	}
	if err := w.checkSellerIsImplied(&request.Order, "key", "--key"); err != nil {
		return err
	}
	request.Sign(signers[0])
	return nil
}

// CheckSignatures returns an error unless every signer has signed request.
func CheckSignatures(request *client.Request) error {
	var addresses []receipt.Address
	for _, signer := range request.ListMissingSigners() {
		addresses = append(addresses, signer.Address())
	}
	if len(addresses) > 0 {
		return NewInputError("order %v lacks the signatures of %v", request.ID, addresses)
	}
	return nil
}

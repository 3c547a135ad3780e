package wallet

import (
	"context"
	"slices"

	"github.com/tevora-clearing/tessera/client"
)

// DefaultDraftDeadline leaves time to pass an order between its owners.
const DefaultDraftDeadline = "30m"

// Draft is an unsigned order of transfers to several owners, such as a swap.
type Draft struct {
	OrderTerms
	ToLedger  LedgerName      `json:"to_ledger"`
	Transfers []DraftTransfer `json:"transfers"`
}

// DraftTransfer gives one receipt to an owner.
type DraftTransfer struct {
	Receipt string `json:"receipt"`
	ToOwner string `json:"to_owner"`
}

// BuildDraft reads the inputs of draft and returns its unsigned order.
func (w *Wallet) BuildDraft(ctx context.Context, draft *Draft) (*client.Request, error) {
	transfer := Transfer{OrderTerms: draft.OrderTerms, ToLedger: draft.ToLedger}
	for _, item := range draft.Transfers {
		transfer.Receipts = append(transfer.Receipts, item.Receipt)
	}
	resolved, err := transfer.resolveFields(ctx, w)
	if err != nil {
		return nil, err
	}
	for index, item := range draft.Transfers {
		if resolved.newOwners[index], err = w.ParseOwner(item.ToOwner); err != nil {
			return nil, err
		}
	}
	return resolved.buildTransfers(w)
}

// SignDraft signs request with the key of owner, a key name or a public key. If
// owner is empty, the profile must hold the key of exactly one input's owner, so
// that an order's author cannot obtain a further key's signature unnoticed.
func (w *Wallet) SignDraft(request *client.Request, owner string) error {
	candidates := request.Order.AppendOwners(nil)
	if owner != "" {
		publicKey, err := w.parseCurrentOwner(owner)
		if err != nil {
			return err
		}
		if !slices.Contains(candidates, publicKey) {
			return NewInputError("%s owns no input of order %v", owner, request.ID)
		}
		return w.signAsOwners(request, publicKey)
	}
	var signers []client.Signer
	for _, candidate := range candidates {
		if signer, err := w.FindSigner(candidate); err == nil {
			signers = append(signers, signer)
		}
	}
	if len(signers) != 1 {
		return NewInputError("the profile holds the keys of %d owners of order %v, expected 1: name the key to sign with", len(signers), request.ID)
	}
	request.Sign(signers[0])
	return nil
}

// CheckSignatures returns an error unless every owner has signed the order request.
func CheckSignatures(request *client.Request) error {
	if missing := request.ListMissingSigners(); len(missing) > 0 {
		return NewInputError("order %v lacks the signatures of %d owners, such as %v", request.ID, len(missing), missing[0].Address())
	}
	return nil
}

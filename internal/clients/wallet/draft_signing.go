package wallet

import (
	"context"
	"errors"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// SignDraft signs request with the key or account that keyName, a name or an address, selects. A member's key signs for its account.
// If keyName is empty, w must have the key of exactly one signer or member, so that an
// order's author cannot obtain a further key's signature unnoticed.
func (w *Wallet) SignDraft(ctx context.Context, manifest *proof.Manifest, request *client.Request, keyName string) error {
	if request.Kind == message.RequestOrder && !request.Order.Header.NamesIssuers() {
		return NewInputError("order %v was created by an earlier release, so every ledger refuses it; create it again", request.ID)
	}
	signer, err := w.selectDraftSigner(request, request.ListSigners(manifest), keyName)
	if err == nil && keyName == "" {
		err = w.checkSellerIsImplied(&request.Order, "key", "--key")
	}
	if err != nil {
		return err
	}
	return request.SignContext(ctx, signer)
}

// SignCancellation is SignDraft for client.Request.SignCancellation.
func (w *Wallet) SignCancellation(ctx context.Context, manifest *proof.Manifest, order *client.Request, keyName string) error {
	accounts := slices.DeleteFunc(order.Order.AppendSigners(nil), func(key receipt.PublicKey) bool { return !key.IsAccount() })
	if len(accounts) == 0 {
		return NewInputError("no account signs order %v, so one of its signers cancels it alone", order.ID)
	}
	signer, err := w.selectDraftSigner(order, accounts, keyName)
	if err != nil {
		return err
	}
	account, isAccount := signer.(*client.AccountSigner)
	if !isAccount {
		return NewInputError("%v is not an account, so it cancels order %v alone", receipt.Address(signer.PublicKey()), order.ID)
	}
	return order.SignCancellation(ctx, manifest.Network, account)
}

func (w *Wallet) selectDraftSigner(request *client.Request, candidates []receipt.PublicKey, keyName string) (client.Signer, error) {
	if keyName != "" {
		publicKey, err := w.parseCurrentOwner(keyName)
		if err != nil {
			return nil, err
		}
		if slices.Contains(candidates, publicKey) {
			return w.findPartialSigner(publicKey, request)
		}
		return w.selectMemberSigner(request, candidates, publicKey, keyName)
	}
	signers, err := collectSigners(candidates, func(key receipt.PublicKey) (client.Signer, error) { return w.findPartialSigner(key, request) })
	if err != nil {
		return nil, err
	}
	if len(signers) == 0 {
		return nil, NewInputError("no available key is a signer of order %v; send the file to a party that 'order show' lists", request.ID)
	}
	keyCount := len(signers)
	if account, isAccount := signers[0].(*client.AccountSigner); isAccount {
		keyCount += len(account.ListMembers()) - 1
	}
	if keyCount > 1 {
		return nil, NewInputError("the keys of %d signers of order %v are available, expected 1: name the key to sign with", keyCount, request.ID)
	}
	return signers[0], nil
}

// selectMemberSigner returns the signer of member for the only account among candidates that it belongs to.
func (w *Wallet) selectMemberSigner(request *client.Request, candidates []receipt.PublicKey, member receipt.PublicKey, keyName string) (client.Signer, error) {
	var accounts []*receipt.Account
	for _, key := range candidates {
		account, err := w.findDefinition(key, request)
		if err != nil {
			return nil, err
		}
		if account != nil && account.HasMember(member) {
			accounts = append(accounts, account)
		}
	}
	if len(accounts) == 0 {
		return nil, NewInputError("%s is not a signer of order %v, or a member of one whose definition is in the file or the profile", keyName, request.ID)
	}
	if len(accounts) > 1 {
		return nil, NewInputError("%s is a member of %d accounts that sign order %v, expected 1: name the account to sign for, such as %v",
			keyName, len(accounts), request.ID, accounts[0].ComputeKey().Address())
	}
	signer, err := w.findKeySigner(member)
	if err != nil {
		return nil, err
	}
	return client.NewAccountSigner(accounts[0], signer)
}

// collectSigners returns the results of findSigner for those of publicKeys that are available, in order.
func collectSigners(publicKeys []receipt.PublicKey, findSigner func(receipt.PublicKey) (client.Signer, error)) (signers []client.Signer, _ error) {
	for _, publicKey := range publicKeys {
		signer, err := findSigner(publicKey)
		if err == nil {
			signers = append(signers, signer)
		} else if !errors.Is(err, identity.ErrKeyNotFound) && !errors.Is(err, ErrSignerNotAllowed) {
			return nil, err
		}
	}
	return signers, nil
}

package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/termsform"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrSignerNotAllowed matches the error for a key that RestrictSigners has excluded.
var ErrSignerNotAllowed = fmt.Errorf("%w", client.ErrPermissionDenied)

// RestrictSigners returns a wallet that signs only with those of publicKeys that
// w can sign with: with none if publicKeys is empty. It resolves the same names as w.
func (w *Wallet) RestrictSigners(publicKeys ...receipt.PublicKey) *Wallet {
	allowed := make(map[receipt.PublicKey]bool, len(publicKeys))
	for _, publicKey := range publicKeys {
		allowed[publicKey] = true
	}
	return &Wallet{Client: w.Client, Profile: w.Profile, Locator: w.Locator, parent: w, allowedSigners: allowed}
}

// FindSigner returns the signer of publicKey, if the profile has its private key or its command, and w may use it.
// For an account of the profile, that must hold for the threshold of its members.
func (w *Wallet) FindSigner(publicKey receipt.PublicKey) (client.Signer, error) {
	return w.findSignerOfMembers(publicKey, nil, func(account *receipt.Account) int { return account.Threshold })
}

func (w *Wallet) authorizeSigning() error {
	if w.AuthorizeSigning == nil {
		return nil
	}
	return w.AuthorizeSigning()
}

func (w *Wallet) findKeySigner(publicKey receipt.PublicKey) (client.Signer, error) {
	switch err := w.authorizeSigning(); {
	case err != nil:
		return nil, err
	case w.parent == nil:
		return w.keys.findSigner(w.Profile, publicKey)
	case w.allowedSigners != nil && !w.allowedSigners[publicKey]:
		return nil, fmt.Errorf("%w: the token may not sign for %v", ErrSignerNotAllowed, publicKey.Address())
	}
	return w.parent.findKeySigner(publicKey)
}

// newSignerIndex returns findPartialSigner for many keys of which most are absent: it reads the
// profile again only if that has changed, and returns nil instead of an error.
func (w *Wallet) newSignerIndex() func(receipt.PublicKey) client.Signer {
	cache := w.getKeyCache()
	_ = cache.loadKeys(w.Profile) // The calls that need a particular key report the error.
	return func(publicKey receipt.PublicKey) (signer client.Signer) {
		_, isPresent := cache.signers.Load(publicKey)
		if isPresent || publicKey.IsAccount() {
			signer, _ = w.findPartialSigner(publicKey, nil)
		}
		return signer
	}
}

// hasSeveralSigners reports whether FindSigner succeeds for more than one owner.
func (w *Wallet) hasSeveralSigners() (bool, error) {
	hasSeveral, err := w.hasSeveralKeys()
	if hasSeveral || err != nil {
		return hasSeveral, err
	}
	// The only key also signs for each of its accounts with a threshold of 1.
	accounts, err := w.getKeyCache().listAccountsOfThreshold1(w.Profile)
	return slices.ContainsFunc(accounts, func(key receipt.PublicKey) bool {
		_, err := w.FindSigner(key)
		return err == nil && (!w.isRestricted() || !w.allowsSigner(key))
	}), err
}

func (w *Wallet) hasSeveralKeys() (bool, error) {
	switch {
	case w.allowedSigners != nil:
		return len(w.allowedSigners) > 1, nil
	case w.parent != nil:
		return w.parent.hasSeveralKeys()
	}
	return w.keys.hasSeveralKeys(w.Profile)
}

func (w *Wallet) signAsOwner(ctx context.Context, request *client.Request, owner receipt.PublicKey) error {
	signer, err := w.FindSigner(owner)
	if err != nil {
		return fmt.Errorf("sign as owner: %w", err)
	}
	return request.SignContext(ctx, signer)
}

func (w *Wallet) signOrder(ctx context.Context, request *client.Request) (*client.Request, error) {
	signers := make([]client.Signer, 0, 2)
	for _, key := range request.Order.AppendSigners(nil) {
		signer, err := w.FindSigner(key)
		if err != nil {
			return request, w.preferTermsError(request, newSigningError(w.Client.Manifest(), request, key, err))
		}
		signers = append(signers, signer)
	}
	for _, signer := range signers { // No remote signer is asked for an order that another key cannot complete.
		if err := request.SignContext(ctx, signer); err != nil {
			return request, err
		}
	}
	return request, nil
}

func newSigningError(manifest *proof.Manifest, request *client.Request, key receipt.PublicKey, cause error) error {
	role := termsform.DescribeRole(manifest, request.InputStates, key)
	if role == termsform.RoleOwner && !key.IsAccount() || !errors.Is(cause, identity.ErrKeyNotFound) {
		return fmt.Errorf("sign as %s: %w", role, cause)
	}
	return fmt.Errorf("sign as %s: %w; to let the signers sign separately, use 'tessera order create' or POST /v1/orders/create", role, cause)
}

// preferTermsError returns a *client.TermsError in place of signingError, if the missing key would not have helped.
func (w *Wallet) preferTermsError(request *client.Request, signingError error) error {
	if !errors.Is(signingError, identity.ErrKeyNotFound) {
		return signingError
	}
	return cmp.Or(request.CheckTerms(w.Client.Manifest()), signingError)
}

// signerCheck is the type of client.Options.CanSign. It is nil for a request that is signed elsewhere.
type signerCheck = func(receipt.PublicKey) bool

// newSignerCheck returns a check that looks each key up once. It is not safe for concurrent use.
func (w *Wallet) newSignerCheck() signerCheck {
	var results map[receipt.PublicKey]bool
	return func(key receipt.PublicKey) bool {
		canSign, isKnown := results[key]
		if !isKnown {
			_, err := w.FindSigner(key)
			canSign = err == nil
			if results == nil {
				results = map[receipt.PublicKey]bool{}
			}
			results[key] = canSign
		}
		return canSign
	}
}

func (w *Wallet) signAsOperator(ctx context.Context, request *client.Request) (*client.Request, error) {
	if err := request.Validate(len(w.Client.Manifest().Ledgers)); err != nil {
		return nil, NewInputError("%w", err)
	}
	signer, err := w.findOperator(request.Ledger)
	if err != nil {
		return nil, err
	}
	return request, request.SignAsOperatorContext(ctx, signer)
}

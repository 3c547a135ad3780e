package wallet

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

// AccountDefinition is an account as users write it.
type AccountDefinition struct {
	Name      string `json:"name"`
	Threshold int    `json:"threshold"`
	// Members are addresses, or names of keys or contacts, in any order.
	Members []string `json:"members"`
}

// CreateAccount saves definition in the profile. It sends nothing to a ledger.
func (w *Wallet) CreateAccount(definition *AccountDefinition) (named identity.NamedAccount, err error) {
	if count := len(definition.Members); count > receipt.MaxAccountMembers {
		return named, newValueError(fmt.Errorf("member count is %d, expected 1 to %d", count, receipt.MaxAccountMembers))
	}
	members := make([]receipt.PublicKey, len(definition.Members))
	for index, text := range definition.Members {
		members[index], err = w.ParseOwner(text)
		if err != nil {
			return named, fmt.Errorf("member %d: %w", index+1, err)
		}
	}
	named.Name = definition.Name
	named.Account, err = receipt.NewAccount(definition.Threshold, members...)
	if err != nil {
		return named, newValueError(err)
	}
	if _, err := w.Profile.GetAccountPath(named.Name); err != nil {
		return named, NewInputError("%w", err)
	}
	return named, w.Profile.AddAccount(named)
}

// FindAccount returns the account of the profile that text, a name or an address, selects.
func (w *Wallet) FindAccount(text string) (identity.NamedAccount, error) {
	address, addressError := receipt.ParseAddress(text)
	if addressError != nil {
		if _, err := w.Profile.GetAccountPath(text); err != nil {
			return identity.NamedAccount{}, NewInputError("account is neither a name nor an address: %w", addressError)
		}
		return w.Profile.LoadAccount(text)
	}
	named, err := w.getKeyCache().findAccount(w.Profile, address.PublicKey())
	if err == nil && named.Account == nil {
		err = fmt.Errorf("%w: profile %s has no definition of %v", identity.ErrAccountNotFound, w.Profile.Directory, address)
	}
	return named, err
}

// findMembers returns the signer of account with those of its members that w can sign with, which may be none.
func (w *Wallet) findMembers(account *receipt.Account) (*client.AccountSigner, error) {
	if err := w.authorizeSigning(); err != nil {
		return nil, err
	}
	if w.parent != nil && (w.allowedSigners == nil || w.allowedSigners[account.ComputeKey()]) {
		return w.parent.findMembers(account)
	}
	cache := w.getKeyCache()
	listCachedMembers := func() []receipt.PublicKey {
		return slices.DeleteFunc(slices.Clone(account.Members), func(key receipt.PublicKey) bool {
			_, isCached := cache.signers.Load(key)
			return !isCached || !w.allowsSigner(key)
		})
	}
	keys := listCachedMembers()
	// A gateway with many keys must not read them again for each order. A command has loaded only the keys that it names.
	if len(keys) < account.Threshold || !cache.hasLoadedKeys.Load() {
		if err := cache.loadKeys(w.Profile); err != nil {
			return nil, err
		}
		keys = listCachedMembers()
	}
	members, err := collectSigners(keys, w.findKeySigner)
	if err != nil {
		return nil, err
	}
	return client.NewAccountSigner(account, members...)
}

// findDefinition returns the account with key from the profile or from request, which may be nil. It returns nil for any other key.
func (w *Wallet) findDefinition(key receipt.PublicKey, request *client.Request) (*receipt.Account, error) {
	if request != nil {
		if signed := request.GetAccountSignature(key); signed != nil {
			return &signed.Account, nil
		}
	}
	named, err := w.getKeyCache().findAccount(w.Profile, key)
	return named.Account, err
}

// findPartialSigner is FindSigner, but one member of an account suffices. request, unless nil, may have the account's definition.
func (w *Wallet) findPartialSigner(key receipt.PublicKey, request *client.Request) (client.Signer, error) {
	return w.findSignerOfMembers(key, request, func(*receipt.Account) int { return 1 })
}

func (w *Wallet) findSignerOfMembers(key receipt.PublicKey, request *client.Request, countRequired func(*receipt.Account) int) (client.Signer, error) {
	account, err := w.findDefinition(key, request)
	if err != nil {
		return nil, err
	}
	if account == nil {
		return w.findKeySigner(key)
	}
	signer, err := w.findMembers(account)
	if err != nil {
		return nil, err
	}
	available, requiredCount := signer.ListMembers(), countRequired(account)
	if len(available) >= requiredCount {
		return signer, nil
	}
	cause := identity.ErrKeyNotFound
	if w.isRestricted() && !w.allowsSigner(key) {
		cause = ErrSignerNotAllowed
		if !slices.ContainsFunc(account.Members, w.allowsSigner) { // Such a token may not read the definition.
			return nil, fmt.Errorf("%w: the token may not sign for %v", cause, key.Address())
		}
	}
	var absent []receipt.Address
	for _, member := range account.Members {
		if !slices.Contains(available, member) {
			absent = append(absent, member.Address())
		}
	}
	return nil, fmt.Errorf("%w: account %v needs %d of its %d members here, but the keys of %d are available: %d more of %v must sign",
		cause, key.Address(), requiredCount, len(account.Members), len(available), requiredCount-len(available), absent)
}

func (w *Wallet) isRestricted() bool {
	return w.allowedSigners != nil || w.parent != nil && w.parent.isRestricted()
}

func (w *Wallet) allowsSigner(key receipt.PublicKey) bool {
	return (w.allowedSigners == nil || w.allowedSigners[key]) && (w.parent == nil || w.parent.allowsSigner(key))
}

// MayFollow reports whether RestrictSigners allows key or, for an account of the profile, one of its members.
func (w *Wallet) MayFollow(key receipt.PublicKey) bool {
	if w.allowsSigner(key) {
		return true
	}
	account, _ := w.findDefinition(key, nil) // A definition that cannot be read permits nothing.
	return account != nil && slices.ContainsFunc(account.Members, w.allowsSigner)
}

// addDefinitions adds those of the profile's accounts that must sign request, so that its file shows their members.
func (w *Wallet) addDefinitions(request *client.Request) error {
	for _, key := range request.ListMissingSigners() {
		account, err := w.findDefinition(key, nil)
		if err != nil {
			return err
		}
		if account != nil && w.MayFollow(key) {
			signer, _ := client.NewAccountSigner(account) // The profile has validated it.
			request.Sign(signer)
		}
	}
	return nil
}

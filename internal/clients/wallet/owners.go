package wallet

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

// FreezeOwners returns a wallet like w that resolves each name of an owner once, so that
// the name means one key throughout a file.
func (w *Wallet) FreezeOwners() *Wallet {
	return &Wallet{Client: w.Client, Profile: w.Profile, Locator: w.Locator, parent: w, parsedOwners: new(sync.Map)}
}

func (w *Wallet) findParsedOwner(text string) (publicKey receipt.PublicKey, isFound bool) {
	if w.parsedOwners != nil {
		entry, _ := w.parsedOwners.Load(text)
		publicKey, isFound = entry.(receipt.PublicKey)
	}
	return publicKey, isFound
}

// ParseOwner resolves the recipient of a receipt: an address, or the name of a
// key or contact. Hexadecimal has no checksum, so it must match a key or contact.
func (w *Wallet) ParseOwner(text string) (receipt.PublicKey, error) {
	publicKey, isFound := w.findParsedOwner(text)
	if isFound {
		return publicKey, nil
	}
	publicKey, err := w.parseRecipient(text)
	if err == nil && w.parsedOwners != nil {
		w.parsedOwners.Store(text, publicKey)
	}
	return publicKey, err
}

func (w *Wallet) parseRecipient(text string) (receipt.PublicKey, error) {
	publicKey, err := w.parseCurrentOwner(text)
	if err != nil {
		return receipt.PublicKey{}, err
	}
	if err := validateKey(publicKey); err != nil {
		return receipt.PublicKey{}, newValueError(fmt.Errorf("%w; use the owner's address (%s...)", err, receipt.AddressPrefix))
	}
	if len(text) != 2*len(publicKey) || !strings.EqualFold(text, publicKey.String()) {
		return publicKey, nil
	}
	isKnown, err := w.getKeyCache().isKnown(w.Profile, publicKey)
	if err != nil {
		return receipt.PublicKey{}, err
	}
	if !isKnown {
		return receipt.PublicKey{}, NewInputError("owner %s is hexadecimal, which has no checksum, and is neither a key nor a contact of the profile: "+
			"use the owner's address (%s...), which their 'tessera key list' prints", text, receipt.AddressPrefix)
	}
	return publicKey, nil
}

// parseCurrentOwner resolves an owner who receives nothing. It accepts any
// hexadecimal key, so that receipts that were given to an invalid key can be listed.
func (w *Wallet) parseCurrentOwner(text string) (receipt.PublicKey, error) {
	parsed, isFound := w.findParsedOwner(text)
	if isFound {
		return parsed, nil
	}
	if cached := w.getKeyCache().names.findName(text); cached != nil && w.acceptName(cached) {
		return cached.publicKey, nil
	}
	address, addressError := receipt.ParseAddress(text)
	if addressError == nil {
		return address.PublicKey(), nil
	}
	if publicKey, err := receipt.ParsePublicKey(text); err == nil {
		return publicKey, nil
	}
	publicKey, err := w.resolveName(text)
	switch {
	case err == nil:
		return publicKey, nil
	case strings.Contains(strings.ToLower(text), receipt.AddressPrefix):
		return publicKey, newValueError(addressError)
	}
	return publicKey, NewInputError("owner is neither an address (%s...) nor the name of a key or contact: %w", receipt.AddressPrefix, err)
}

// FindOwnKey returns the public key of the key, remote key or account called name.
func (w *Wallet) FindOwnKey(name string) (receipt.PublicKey, error) {
	privateKey, err := w.Profile.LoadKey(name)
	if errors.Is(err, identity.ErrKeyNotFound) {
		return w.getKeyCache().findRemoteKeyOrAccount(w.Profile, name)
	} else if err != nil {
		return receipt.PublicKey{}, err
	}
	w.getKeyCache().addSigner(privateKey)
	return identity.GetPublicKey(privateKey), nil
}

// resolveName returns the public key of the key, account or contact called name.
func (w *Wallet) resolveName(name string) (receipt.PublicKey, error) {
	return w.getKeyCache().names.resolveName(w.Profile, name, w.loadName)
}

func (w *Wallet) loadName(name string) (receipt.PublicKey, error) {
	key, keyError := w.FindOwnKey(name)
	contact, contactError := w.Profile.LoadContact(name)
	hasContact := !errors.Is(contactError, identity.ErrContactNotFound)
	switch {
	case hasContact && errors.Is(keyError, identity.ErrKeyNotFound):
		return contact.PublicKey, contactError
	case keyError != nil:
		return receipt.PublicKey{}, keyError
	case hasContact && contact.PublicKey != key:
		return receipt.PublicKey{}, fmt.Errorf("%q names both a key and a different contact", name)
	}
	return key, nil
}

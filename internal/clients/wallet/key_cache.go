package wallet

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/commandsigner"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

// keyCache indexes a profile's keys, contacts and accounts by public key. A miss reads the
// profile again if it has changed, so a running gateway finds what another process has
// added. It has one entry per file that it has read.
type keyCache struct {
	signers                                 sync.Map // receipt.PublicKey to func() client.Signer
	contacts                                sync.Map // set of receipt.PublicKey
	names                                   nameCache
	accounts                                sync.Map // receipt.PublicKey to identity.NamedAccount
	hasLoadedKeys                           atomic.Bool
	signingQueue                            signingQueue
	keyLoader, contactLoader, accountLoader directoryLoader
}

func (c *keyCache) findRemoteKeyOrAccount(profile identity.Profile, name string) (receipt.PublicKey, error) {
	remote, keyError := profile.LoadRemoteKey(name)
	if !errors.Is(keyError, identity.ErrKeyNotFound) {
		return remote.PublicKey, keyError
	}
	account, err := profile.LoadAccount(name)
	if errors.Is(err, identity.ErrAccountNotFound) {
		return receipt.PublicKey{}, keyError
	} else if err != nil {
		return receipt.PublicKey{}, err
	}
	return c.addAccount(account), nil
}

func (c *keyCache) addAccount(account identity.NamedAccount) receipt.PublicKey {
	key := account.ComputeKey()
	c.accounts.LoadOrStore(key, account)
	return key
}

func (c *keyCache) loadAccounts(profile identity.Profile) error {
	return c.accountLoader.maybeLoad(profile.GetAccountDirectory(), func() error {
		accounts, err := profile.ListAccounts()
		for _, account := range accounts {
			c.addAccount(account)
		}
		return err
	})
}

// findAccount returns the zero value if key is not that of an account of profile.
func (c *keyCache) findAccount(profile identity.Profile, key receipt.PublicKey) (account identity.NamedAccount, err error) {
	if !key.IsAccount() {
		return account, nil
	}
	entry, isCached := c.accounts.Load(key)
	if !isCached {
		err = c.loadAccounts(profile)
		entry, _ = c.accounts.Load(key)
	}
	account, _ = entry.(identity.NamedAccount)
	return account, err
}

func (c *keyCache) listAccountsOfThreshold1(profile identity.Profile) (keys []receipt.PublicKey, _ error) {
	err := c.loadAccounts(profile)
	for key, entry := range c.accounts.Range {
		if entry.(identity.NamedAccount).Threshold == 1 {
			keys = append(keys, key.(receipt.PublicKey))
		}
	}
	return keys, err
}

func (c *keyCache) addSigner(key ed25519.PrivateKey) {
	c.signers.LoadOrStore(identity.GetPublicKey(key), sync.OnceValue(func() client.Signer { return queuedSigner{client.NewSigner(key), &c.signingQueue} }))
}

func (c *keyCache) loadKeys(profile identity.Profile) error {
	path, _ := profile.KeyPath("any")
	return c.keyLoader.maybeLoad(filepath.Dir(path), func() error {
		keys, err := profile.ListKeys()
		for _, named := range keys {
			c.addSigner(named.Key)
		}
		remoteKeys, remoteError := profile.ListRemoteKeys()
		for _, remote := range remoteKeys {
			signer := client.NewRemoteSigner(remote.PublicKey, commandsigner.New(remote.Command, profile.Directory, remote.Timeout).SignDigest)
			c.signers.LoadOrStore(remote.PublicKey, func() client.Signer { return signer })
		}
		c.hasLoadedKeys.Store(true)
		return errors.Join(err, remoteError)
	})
}

func (c *keyCache) loadContacts(profile identity.Profile) error {
	return c.contactLoader.maybeLoad(profile.GetContactDirectory(), func() error {
		contacts, err := profile.ListContacts()
		for _, contact := range contacts {
			c.contacts.Store(contact.PublicKey, nil)
		}
		return err
	})
}

func (c *keyCache) findSigner(profile identity.Profile, publicKey receipt.PublicKey) (client.Signer, error) {
	if _, found := c.signers.Load(publicKey); !found {
		if err := c.loadKeys(profile); err != nil {
			return nil, err
		}
	}
	getSigner, found := c.signers.Load(publicKey)
	if !found && publicKey.IsAccount() {
		return nil, fmt.Errorf("%w: profile %s has no definition of account %v, which 'tessera account import' adds", identity.ErrKeyNotFound, profile.Directory, publicKey.Address())
	} else if !found {
		return nil, fmt.Errorf("%w: profile %s has no private key for %v", identity.ErrKeyNotFound, profile.Directory, publicKey.Address())
	}
	return getSigner.(func() client.Signer)(), nil
}

// hasSeveralKeys reports whether findSigner succeeds for more than one key.
func (c *keyCache) hasSeveralKeys(profile identity.Profile) (bool, error) {
	if c.hasSeveralCachedKeys() {
		return true, nil
	}
	err := c.loadKeys(profile)
	return c.hasSeveralCachedKeys(), err
}

func (c *keyCache) hasSeveralCachedKeys() bool {
	keyCount := 0
	c.signers.Range(func(_, _ any) bool {
		keyCount++
		return keyCount < 2
	})
	return keyCount > 1
}

// isKnown reports whether publicKey is that of a key, a contact or an account.
func (c *keyCache) isKnown(profile identity.Profile, publicKey receipt.PublicKey) (bool, error) {
	if c.isCached(publicKey) {
		return true, nil
	}
	err := errors.Join(c.loadContacts(profile), c.loadKeys(profile), c.loadAccounts(profile))
	return c.isCached(publicKey), err
}

func (c *keyCache) isCached(publicKey receipt.PublicKey) bool {
	_, isKey := c.signers.Load(publicKey)
	_, isContact := c.contacts.Load(publicKey)
	_, isAccount := c.accounts.Load(publicKey)
	return isKey || isContact || isAccount
}

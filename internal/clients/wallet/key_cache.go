package wallet

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

// keyCache indexes a profile's keys and contacts by public key. A miss reads the
// profile again if it has changed, so a running gateway finds what another process has
// added. It has one entry per file that it has read.
type keyCache struct {
	signers                  sync.Map // receipt.PublicKey to func() client.Signer
	contacts                 sync.Map // set of receipt.PublicKey
	names                    nameCache
	keyLoader, contactLoader directoryLoader
}

func (c *keyCache) addSigner(key ed25519.PrivateKey) {
	c.signers.LoadOrStore(identity.GetPublicKey(key), sync.OnceValue(func() client.Signer { return client.NewSigner(key) }))
}

func (c *keyCache) loadKeys(profile identity.Profile) error {
	path, _ := profile.KeyPath("any")
	return c.keyLoader.maybeLoad(filepath.Dir(path), func() error {
		keys, err := profile.ListKeys()
		for _, named := range keys {
			c.addSigner(named.Key)
		}
		return err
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
	if !found {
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

// isKnown reports whether publicKey is that of a key or a contact.
func (c *keyCache) isKnown(profile identity.Profile, publicKey receipt.PublicKey) (bool, error) {
	if c.isCached(publicKey) {
		return true, nil
	}
	err := errors.Join(c.loadContacts(profile), c.loadKeys(profile))
	return c.isCached(publicKey), err
}

func (c *keyCache) isCached(publicKey receipt.PublicKey) bool {
	_, isKey := c.signers.Load(publicKey)
	_, isContact := c.contacts.Load(publicKey)
	return isKey || isContact
}

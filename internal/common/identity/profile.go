package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// ErrKeyNotFound matches the error for a key that a profile does not hold.
var ErrKeyNotFound = errors.New("key not found")

// AuthorityKeyName is the default name of the network authority's key.
const AuthorityKeyName = "authority"

const (
	keyDirectory  = "keys"
	keyFileSuffix = ".key"
)

// Profile is a directory with one user's view of a network:
//
//	manifest.json            the signed manifest
//	client.pem               the client certificate
//	client.key               its private key
//	keys/NAME.key            owner, operator and authority keys
//	keys/NAME.remote         the command that signs with a key that is held elsewhere
//	accounts/NAME.json       the definitions of accounts
//	contacts/NAME.address    other owners' addresses
//	proofs/ledger-L/ID.json  the proof of each trade that ledger L saved
type Profile struct {
	Directory string
}

// NamedKey is one key of a profile.
type NamedKey struct {
	Name string
	Key  ed25519.PrivateKey
}

// KeyProofSuffix, after the path of a replica's key file, names the epoch chain that leads to that key.
const KeyProofSuffix = ".proof"

// KeyProofPath returns the path of the operator's copy of the key proof of ledger.
func (p Profile) KeyProofPath(ledger label.LedgerID) string {
	return filepath.Join(p.Directory, fmt.Sprintf("ledger-%d.key%s", ledger, KeyProofSuffix))
}

// TradeProofPath returns the path of the proof of an order that destination has saved. Each
// destination has a directory, so that a holder's claim discloses no trade at another ledger.
func (p Profile) TradeProofPath(destination label.LedgerID, id receipt.OrderID) string {
	return filepath.Join(p.Directory, "proofs", fmt.Sprintf("ledger-%d", destination), id.String()+".json")
}

// ManifestPath returns the path of the manifest.
func (p Profile) ManifestPath() string { return filepath.Join(p.Directory, "manifest.json") }

// CertificatePath returns the path of the client certificate.
func (p Profile) CertificatePath() string { return filepath.Join(p.Directory, "client.pem") }

// ClientKeyPath returns the path of the client certificate's private key.
func (p Profile) ClientKeyPath() string { return filepath.Join(p.Directory, "client.key") }

// LoadCredentials reads the client certificate and its key.
func (p Profile) LoadCredentials() (Credentials, error) {
	certificate, err := ReadCertificateFile(p.CertificatePath())
	if err != nil {
		return Credentials{}, fmt.Errorf("load client certificate: %w", err)
	}
	key, err := ReadKeyFile(p.ClientKeyPath())
	if err != nil {
		return Credentials{}, fmt.Errorf("load client key: %w", err)
	}
	client, err := ParseCertificate(certificate)
	if err != nil {
		return Credentials{}, fmt.Errorf("%w: %s: %w", ErrInvalidFile, p.CertificatePath(), err)
	}
	if client.PublicKey != GetPublicKey(key) {
		return Credentials{}, fmt.Errorf("%w: %s certifies key %s, but %s holds key %s",
			ErrInvalidFile, p.CertificatePath(), client.PublicKey, p.ClientKeyPath(), GetPublicKey(key))
	}
	return Credentials{Certificate: certificate, Key: key}, nil
}

// CreateKey generates and saves a key. If name is taken, the error matches fs.ErrExist.
func (p Profile) CreateKey(name string) (ed25519.PrivateKey, error) {
	path, err := p.getUnusedPath(keyDirectory, name, keyFileSuffix)
	if err != nil {
		return nil, err
	}
	key := GenerateKey()
	if err := WriteKeyFile(path, key); err != nil {
		return nil, fmt.Errorf("create key %q: %w", name, err)
	}
	return key, nil
}

// LoadKey reads the key called name.
func (p Profile) LoadKey(name string) (ed25519.PrivateKey, error) {
	path, err := p.KeyPath(name)
	if err != nil {
		return nil, err
	}
	key, err := ReadKeyFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: profile %s has no key named %q", ErrKeyNotFound, p.Directory, name)
	}
	return key, err
}

// ListKeys reads all keys, ordered by file name.
func (p Profile) ListKeys() ([]NamedKey, error) {
	return loadNamedFiles(filepath.Join(p.Directory, keyDirectory), keyFileSuffix, func(name string) (NamedKey, error) {
		key, err := p.LoadKey(name)
		return NamedKey{Name: name, Key: key}, err
	})
}

// FindKey returns the key whose public half is publicKey, such as a ledger's
// operator key in the manifest or a receipt's owner.
func (p Profile) FindKey(publicKey receipt.PublicKey) (NamedKey, error) {
	keys, err := p.ListKeys()
	if err != nil {
		return NamedKey{}, err
	}
	for _, key := range keys {
		if GetPublicKey(key.Key) == publicKey {
			return key, nil
		}
	}
	return NamedKey{}, fmt.Errorf("%w: profile %s has no private key for %s", ErrKeyNotFound, p.Directory, publicKey.Address())
}

// KeyPath returns the path of the key called name.
func (p Profile) KeyPath(name string) (string, error) {
	return p.getNamedPath(keyDirectory, name, keyFileSuffix)
}

// EnsureKey returns the key called name, which it generates if it is missing.
func (p Profile) EnsureKey(name string) (ed25519.PrivateKey, error) {
	path, err := p.KeyPath(name)
	if err != nil {
		return nil, err
	}
	return EnsureKeyFile(path)
}

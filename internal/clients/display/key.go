package display

import (
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

// Key is the JSON form of the public half of a profile's key, and of a contact.
type Key struct {
	Name      string            `json:"name"`
	PublicKey receipt.PublicKey `json:"public_key"`
	Address   receipt.Address   `json:"address"`
}

// NewKey returns the JSON form of the key or contact called name.
func NewKey(name string, publicKey receipt.PublicKey) Key {
	return Key{Name: name, PublicKey: publicKey, Address: publicKey.Address()}
}

// NewKeys returns the JSON forms of keys. The result is never nil.
func NewKeys(keys ...identity.Contact) []Key {
	results := make([]Key, len(keys))
	for index, named := range keys {
		results[index] = NewKey(named.Name, named.PublicKey)
	}
	return results
}

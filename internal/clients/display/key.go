package display

import (
	"github.com/tevora-clearing/tessera/internal/common/identity"
	"github.com/tevora-clearing/tessera/receipt"
)

// Key is the JSON form of the public half of a profile's key.
type Key struct {
	Name      string            `json:"name"`
	PublicKey receipt.PublicKey `json:"public_key"`
}

// NewKeys returns the JSON forms of keys. The result is never nil.
func NewKeys(keys ...identity.NamedKey) []Key {
	results := make([]Key, len(keys))
	for index, named := range keys {
		results[index] = Key{Name: named.Name, PublicKey: identity.GetPublicKey(named.Key)}
	}
	return results
}

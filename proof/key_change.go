package proof

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/signature"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// MaxKeyChanges bounds the changes of one KeyHolder, because a signature is tried under each of its keys.
const MaxKeyChanges = 32

// KeyHolder is AuthorityHolder, or the number of the ledger whose operator holds a key.
type KeyHolder int

// AuthorityHolder is the network authority.
const AuthorityHolder KeyHolder = -1

// String names h for people.
func (h KeyHolder) String() string {
	if h == AuthorityHolder {
		return "the authority"
	}
	return fmt.Sprintf("the operator of ledger %d", int(h))
}

// KeyChange replaces the key of the authority or of an operator. The old key signs it, so the
// authority cannot replace an operator's key, and any earlier manifest verifies a later one.
type KeyChange struct {
	Holder    KeyHolder         `json:"holder"`
	OldKey    receipt.PublicKey `json:"old_key"`
	NewKey    receipt.PublicKey `json:"new_key"`
	Signature receipt.Signature `json:"signature"`
}

// RevokedAuthorityKey ends the validity of a replaced key of the authority. Only its
// declarations against Faulty and its retirements of Retired still verify.
type RevokedAuthorityKey struct {
	Key     receipt.PublicKey `json:"key"`
	Faulty  label.Set         `json:"faulty"`
	Retired label.Set         `json:"retired"`
}

// NewKeyChange returns the signed change from the key of oldSigner to newKey.
func NewKeyChange(network receipt.NetworkID, holder KeyHolder, oldSigner signing.Signer, newKey receipt.PublicKey) KeyChange {
	change := KeyChange{Holder: holder, OldKey: oldSigner.PublicKey(), NewKey: newKey}
	change.Signature = oldSigner.Sign(change.computeDigest(network))
	return change
}

// ParseKeyChange decodes a file from Encode. Manifest.Verify checks its signature.
func ParseKeyChange(encoded []byte) (change KeyChange, err error) {
	err = decodeJSON(encoded, &change)
	return change, err
}

// Encode returns c as a JSON file.
func (c *KeyChange) Encode() []byte { return encodeJSON(c) }

func (c *KeyChange) appendUnsigned(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, int(c.Holder-AuthorityHolder))
	return append(append(buffer, c.OldKey[:]...), c.NewKey[:]...)
}

func (c *KeyChange) computeDigest(network receipt.NetworkID) Hash {
	return sha256.Sum256(c.appendUnsigned(append([]byte("tessera/key-change\x00"), network[:]...)))
}

func (m *Manifest) getKeyField(holder KeyHolder) *receipt.PublicKey {
	if holder == AuthorityHolder {
		return &m.AuthorityKey
	}
	return &m.Ledgers[holder].OperatorKey
}

func (m *Manifest) checkHolder(holder KeyHolder) error {
	if holder < AuthorityHolder || int(holder) >= len(m.Ledgers) {
		return fmt.Errorf("%w: holder of a key change is %d, expected %d to %d", ErrInvalidManifest, holder, AuthorityHolder, len(m.Ledgers)-1)
	}
	return nil
}

// GetKey returns the current key of holder.
func (m *Manifest) GetKey(holder KeyHolder) receipt.PublicKey { return *m.getKeyField(holder) }

// ListKeys returns every key that holder has had, from its first to its current one.
func (m *Manifest) ListKeys(holder KeyHolder) (keys []receipt.PublicKey) {
	for index := range m.KeyChanges {
		if m.KeyChanges[index].Holder == holder {
			keys = append(keys, m.KeyChanges[index].OldKey)
		}
	}
	return append(keys, m.GetKey(holder))
}

// HasSameHolder reports whether holder started with the same key in m and in other.
func (m *Manifest) HasSameHolder(other *Manifest, holder KeyHolder) bool {
	return m.ListKeys(holder)[0] == other.ListKeys(holder)[0]
}

// ApplyKeyChange records change and sets the holder's key. The caller then signs m.
func (m *Manifest) ApplyKeyChange(change KeyChange) error {
	err := m.checkHolder(change.Holder)
	if err != nil {
		return err
	}
	key := m.getKeyField(change.Holder)
	if change.OldKey != *key {
		return fmt.Errorf("%w: old_key is %s, expected the current key of %v, %s", ErrInvalidManifest, change.OldKey, change.Holder, key)
	}
	m.KeyChanges, *key = append(m.KeyChanges, change), change.NewKey
	return nil
}

// validateKeyChanges checks that the changes of each holder lead to its current key, and repeat none.
func (m *Manifest) validateKeyChanges() error {
	laterKeys := map[KeyHolder][]receipt.PublicKey{}
	for _, change := range slices.Backward(m.KeyChanges) {
		err := m.checkHolder(change.Holder)
		if err != nil {
			return err
		}
		keys := laterKeys[change.Holder]
		if keys == nil {
			keys = []receipt.PublicKey{m.GetKey(change.Holder)}
		}
		switch {
		case change.NewKey != keys[len(keys)-1]:
			return fmt.Errorf("%w: new_key of %v is %s, expected %s", ErrInvalidManifest, change.Holder, change.NewKey, keys[len(keys)-1])
		case slices.Contains(keys, change.OldKey):
			return fmt.Errorf("%w: %v has had key %s before", ErrInvalidManifest, change.Holder, change.OldKey)
		case len(keys) > MaxKeyChanges:
			return fmt.Errorf("%w: %v has more than %d key changes", ErrInvalidManifest, change.Holder, MaxKeyChanges)
		}
		laterKeys[change.Holder] = append(keys, change.OldKey)
	}
	authorityKeys := m.ListKeys(AuthorityHolder)
	for index, revoked := range m.RevokedAuthorityKeys {
		if index >= len(authorityKeys)-1 || revoked.Key != authorityKeys[index] {
			return fmt.Errorf("%w: revoked_authority_keys has %s at index %d, expected the replaced keys in order", ErrInvalidManifest, revoked.Key, index)
		}
	}
	return nil
}

func (m *Manifest) verifyKeyChanges(verifier signing.Verifier) error {
	for _, change := range m.KeyChanges {
		if !signature.Verify(verifier, signing.Item{PublicKey: change.OldKey, Digest: change.computeDigest(m.Network), Signature: change.Signature}) {
			return fmt.Errorf("%w: key %s of %v has not signed its replacement", ErrInvalidManifest, change.OldKey, change.Holder)
		}
	}
	return nil
}

// appendKeyChanges appends nothing for a manifest of format version 1.
func (m *Manifest) appendKeyChanges(buffer []byte) []byte {
	if len(m.KeyChanges) == 0 {
		return buffer
	}
	buffer = codec.AppendCount(buffer, len(m.KeyChanges))
	for _, change := range m.KeyChanges {
		buffer = append(change.appendUnsigned(buffer), change.Signature[:]...)
	}
	for _, revoked := range m.RevokedAuthorityKeys {
		buffer = revoked.Retired.AppendTo(revoked.Faulty.AppendTo(append(buffer, revoked.Key[:]...)))
	}
	return buffer
}

// ListValidAuthorityKeys returns the authority's current key and the replaced ones that are not revoked.
func (m *Manifest) ListValidAuthorityKeys() []receipt.PublicKey {
	return m.ListKeys(AuthorityHolder)[len(m.RevokedAuthorityKeys):]
}

// IsSignedByAuthority reports whether a key of the authority signed digest. A revoked key
// counts only if isExempt, which may be nil, accepts it.
func (k *Keyring) IsSignedByAuthority(digest Hash, value receipt.Signature, isExempt func(RevokedAuthorityKey) bool) bool {
	manifest := k.Manifest()
	keys := manifest.ListValidAuthorityKeys()
	for _, revoked := range manifest.RevokedAuthorityKeys {
		if isExempt != nil && isExempt(revoked) {
			keys = append(keys, revoked.Key)
		}
	}
	return slices.ContainsFunc(keys, func(key receipt.PublicKey) bool {
		return signature.Verify(k.verifier, signing.Item{PublicKey: key, Digest: digest, Signature: value})
	})
}

func hasPrefix[T comparable](list, prefix []T) bool {
	return len(list) >= len(prefix) && slices.Equal(list[:len(prefix)], prefix)
}

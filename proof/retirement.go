package proof

import (
	"crypto/sha256"
	"fmt"
	"maps"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// Retirement is the network authority's decision that a ledger has left the network, and
// that the issuers take back the metal that is stranded there.
type Retirement struct {
	// Declaration makes the ledger faulty, also at ledgers whose rules have no retirement.
	Declaration Declaration
	Signature   receipt.Signature
}

// NewRetirement returns the signed retirement of ledger.
func NewRetirement(authority signing.Signer, network receipt.NetworkID, ledger label.LedgerID, reason string) *Retirement {
	retirement := &Retirement{Declaration: Declaration{Network: network, Ledger: ledger, Reason: reason}}
	retirement.Declaration.Sign(authority)
	retirement.Signature = authority.Sign(retirement.computeDigest())
	return retirement
}

func (r *Retirement) computeDigest() Hash {
	return sha256.Sum256(r.Declaration.AppendTo([]byte("tessera/retirement\x00")))
}

// Verify checks that the authority of keyring's network signed r.
func (r *Retirement) Verify(keyring *Keyring) error {
	wasRetired := func(revoked RevokedAuthorityKey) bool { return revoked.Retired.Contains(r.Declaration.Ledger) }
	if !keyring.IsSignedByAuthority(r.computeDigest(), r.Signature, wasRetired) {
		return fmt.Errorf("%w: the retirement's signature does not verify under authority key %s", ErrInvalidEvidence, keyring.Manifest().AuthorityKey)
	}
	return r.Declaration.Verify(keyring)
}

// AppendTo appends the canonical encoding of r.
func (r *Retirement) AppendTo(buffer []byte) []byte {
	return append(r.Declaration.AppendTo(buffer), r.Signature[:]...)
}

func (r *Retirement) decode(reader *codec.Reader) {
	r.Declaration.decode(reader)
	reader.ReadInto(r.Signature[:])
}

// ParseRetirement decodes exactly one Retirement.
func ParseRetirement(encoded []byte) (Retirement, error) {
	return codec.ParseWith(encoded, (*Retirement).decode)
}

// retirementSet is immutable once published.
type retirementSet struct {
	ledgers label.Set
	encoded map[label.LedgerID][]byte
}

// AddRetirement verifies and keeps an encoded Retirement, unless its ledger is known to be retired.
func (k *Keyring) AddRetirement(encoded []byte) error {
	retirement, err := ParseRetirement(encoded)
	ledger := retirement.Declaration.Ledger
	if err != nil || k.RetiredLedgers().Contains(ledger) {
		return err
	}
	err = retirement.Verify(k)
	if err != nil {
		return err
	}
	k.updateMutex.Lock()
	defer k.updateMutex.Unlock()
	known := k.retirements.Load()
	next := &retirementSet{known.ledgers.Union(label.NewSet(ledger)), map[label.LedgerID][]byte{ledger: retirement.AppendTo(nil)}}
	maps.Copy(next.encoded, known.encoded)
	k.retirements.Store(next)
	return nil
}

// RetiredLedgers returns the ledgers whose Retirement k has verified.
func (k *Keyring) RetiredLedgers() label.Set { return k.retirements.Load().ledgers }

// GetRetirement returns the encoded Retirement of ledger, or nil. The caller must not modify it.
func (k *Keyring) GetRetirement(ledger label.LedgerID) []byte {
	return k.retirements.Load().encoded[ledger]
}

// RemainingLedgers returns the ledgers of the latest manifest that are not retired.
func (k *Keyring) RemainingLedgers() label.Set {
	return label.NewRangeSet(k.LedgerCount()).Subtract(k.RetiredLedgers())
}

// ListRetirements returns the encoded Retirement of each retired ledger that is not in excluded.
func (k *Keyring) ListRetirements(excluded label.Set) (encoded [][]byte) {
	known := k.retirements.Load()
	for ledger := range known.ledgers.Subtract(excluded).All() {
		encoded = append(encoded, known.encoded[ledger])
	}
	return encoded
}

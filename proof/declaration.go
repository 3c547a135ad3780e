package proof

import (
	"crypto/sha256"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/quote"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
	"github.com/tevora-clearing/tessera/signing"
)

// MaxDeclarationReasonBytes bounds Declaration.Reason.
const MaxDeclarationReasonBytes = 1024

const declarationKindName = "declaration"

// Declaration is the network authority's decision that a ledger is faulty. It
// covers lies that no Evidence can prove, such as an invented state.
type Declaration struct {
	Network   receipt.NetworkID
	Ledger    label.LedgerID
	Reason    string
	Signature receipt.Signature
}

func (d *Declaration) appendUnsigned(buffer []byte) []byte {
	return codec.AppendString(append(append(buffer, d.Network[:]...), byte(d.Ledger)), d.Reason)
}

func (d *Declaration) computeDigest() Hash {
	return sha256.Sum256(d.appendUnsigned([]byte("tessera/declaration\x00")))
}

// Sign sets Signature.
func (d *Declaration) Sign(authority signing.Signer) {
	d.Signature = authority.Sign(d.computeDigest())
}

// Verify checks that the authority of keyring's network signed d.
func (d *Declaration) Verify(keyring *Keyring) error {
	manifest := keyring.Manifest()
	wasFaulty := func(revoked RevokedAuthorityKey) bool { return revoked.Faulty.Contains(d.Ledger) }
	switch {
	case d.Network != manifest.Network:
		return fmt.Errorf("%w: network is %s, expected %s", ErrInvalidEvidence, d.Network, manifest.Network)
	case !manifest.HasLedger(d.Ledger):
		return fmt.Errorf("%w: %w %d", ErrInvalidEvidence, ErrUnknownLedger, d.Ledger)
	case !keyring.IsSignedByAuthority(d.computeDigest(), d.Signature, wasFaulty):
		return fmt.Errorf("%w: the declaration's signature does not verify under authority key %s", ErrInvalidEvidence, manifest.AuthorityKey)
	}
	return nil
}

// VerifyAndDescribe verifies d and says, for people, who declared what.
func (d *Declaration) VerifyAndDescribe(keyring *Keyring) (string, error) {
	if err := d.Verify(keyring); err != nil {
		return "", err
	}
	return fmt.Sprintf("The network authority declared %s faulty. Reason: %s", keyring.Manifest().DescribeLedger(d.Ledger), quote.FormatText(d.Reason)), nil
}

// Accused returns d.Ledger.
func (d *Declaration) Accused() label.LedgerID { return d.Ledger }

// KindName implements Accusation.
func (d *Declaration) KindName() string { return declarationKindName }

// RequestKind implements Accusation.
func (d *Declaration) RequestKind() message.RequestKind { return message.RequestDeclareFaulty }

// AppendTo appends the canonical encoding of d.
func (d *Declaration) AppendTo(buffer []byte) []byte {
	return append(d.appendUnsigned(buffer), d.Signature[:]...)
}

// decode reads d from reader.
func (d *Declaration) decode(reader *codec.Reader) {
	reader.ReadInto(d.Network[:])
	d.Ledger = label.LedgerID(reader.ReadUint8())
	d.Reason = string(reader.ReadFixed(reader.ReadCount("reason byte", MaxDeclarationReasonBytes)))
	reader.ReadInto(d.Signature[:])
}

// ParseDeclaration decodes exactly one Declaration.
func ParseDeclaration(encoded []byte) (Declaration, error) {
	return codec.ParseWith(encoded, (*Declaration).decode)
}

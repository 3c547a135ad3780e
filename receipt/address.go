package receipt

import (
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/btcutil/bech32"

	"github.com/tevora-clearing/tessera/internal/common/signature"
)

const (
	addressLabel = "tessera"
	// AddressPrefix starts every address.
	AddressPrefix = addressLabel + "1"
	// addressLength counts the prefix, 52 characters of key and 6 of checksum.
	addressLength = len(AddressPrefix) + 52 + 6
)

var (
	// ErrInvalidAddress matches every error from parsing an address.
	ErrInvalidAddress = errors.New("invalid address")
	// ErrInvalidKey matches every error of PublicKey.Validate.
	ErrInvalidKey = errors.New("invalid public key")
)

// Address is an owner's public key in the form that people exchange: Bech32m
// (BIP 350), whose checksum detects any four wrong characters.
type Address PublicKey

// Address returns the address of k.
func (k PublicKey) Address() Address { return Address(k) }

// PublicKey returns the key that a encodes.
func (a Address) PublicKey() PublicKey { return PublicKey(a) }

// String returns a in lower case.
func (a Address) String() string {
	groups, _ := bech32.ConvertBits(a[:], 8, 5, true) // It fails only for other group sizes.
	text, _ := bech32.EncodeM(addressLabel, groups)   // It fails only for a group above 5 bits.
	return text
}

// MarshalText encodes a as String does.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText calls ParseAddress.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}

// ParseAddress parses an address in lower or upper case. It does not call PublicKey.Validate.
func ParseAddress(text string) (Address, error) {
	if len(text) != addressLength {
		return Address{}, fmt.Errorf("%w: %.80q has %d bytes, expected %d that start with %q", ErrInvalidAddress, text, len(text), addressLength, AddressPrefix)
	}
	// The library's error has the checksum that would match, which invites a user to keep the typing error.
	prefix, groups, version, err := bech32.DecodeGeneric(text)
	if err != nil || version != bech32.VersionM || prefix != addressLabel {
		return Address{}, fmt.Errorf("%w: %q fails its checksum; obtain the address from its owner again", ErrInvalidAddress, text)
	}
	key, err := bech32.ConvertBits(groups, 5, 8, false)
	if err != nil {
		return Address{}, fmt.Errorf("%w: %q: %w", ErrInvalidAddress, text, err)
	}
	return Address(key), nil
}

// ValidateSingle is Validate for a key that cannot be an account: that of an operator, the authority, a replica, a certificate or a remote signer.
func (k PublicKey) ValidateSingle() error {
	if k.IsAccount() {
		return fmt.Errorf("%w %v: it is an account, expected a single key", ErrInvalidKey, k)
	}
	return k.Validate()
}

// Validate rejects a key for which nobody, or everybody, can sign. Clients call
// it before they give anything to k. Ledgers do not, so old blocks stay valid. It accepts the key of an account.
func (k PublicKey) Validate() error {
	if err := signature.CheckPublicKey(k); err != nil && !k.IsAccount() {
		return fmt.Errorf("%w %v: %w", ErrInvalidKey, k, err)
	}
	return nil
}

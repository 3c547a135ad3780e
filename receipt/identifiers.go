// Package receipt defines the states of warehouse receipts, the orders that
// consume them, and ApplyItem, the one function that computes an order's outputs.
package receipt

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
)

// ErrInvalidIdentifier matches every error from parsing a hexadecimal identifier.
var ErrInvalidIdentifier = errors.New("invalid identifier")

// ID identifies a receipt. Transfers keep it; merges and splits create new ones.
type ID [16]byte

// String returns id in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText encodes id in hexadecimal.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText decodes 32 hexadecimal digits.
func (id *ID) UnmarshalText(text []byte) error { return decodeHex("receipt ID", id[:], text) }

// ParseID parses 32 hexadecimal digits.
func ParseID(text string) (parsed ID, err error) {
	err = parsed.UnmarshalText([]byte(text))
	return parsed, err
}

// Digest is a SHA-256 hash.
type Digest [32]byte

// String returns d in hexadecimal.
func (d Digest) String() string { return hex.EncodeToString(d[:]) }

// MarshalText encodes d in hexadecimal.
func (d Digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

// UnmarshalText decodes 64 hexadecimal digits.
func (d *Digest) UnmarshalText(text []byte) error { return decodeHex("digest", d[:], text) }

// NetworkID identifies a network. Every signature covers it.
type NetworkID [16]byte

// String returns id in hexadecimal.
func (id NetworkID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText encodes id in hexadecimal.
func (id NetworkID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText decodes 32 hexadecimal digits.
func (id *NetworkID) UnmarshalText(text []byte) error { return decodeHex("network ID", id[:], text) }

// PublicKey is an Ed25519 public key.
type PublicKey [32]byte

// String returns k in hexadecimal.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText encodes k in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText decodes 64 hexadecimal digits.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex("public key", k[:], text) }

// ParsePublicKey parses 64 hexadecimal digits.
func ParsePublicKey(text string) (parsed PublicKey, err error) {
	err = parsed.UnmarshalText([]byte(text))
	return parsed, err
}

// Signature is an Ed25519 signature on a 32-byte digest.
type Signature [64]byte

// String returns s in hexadecimal.
func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText encodes s in hexadecimal.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText decodes 128 hexadecimal digits.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex("signature", s[:], text) }

// Origin identifies the step that produced a state.
type Origin [16]byte

// String returns o in hexadecimal.
func (o Origin) String() string { return hex.EncodeToString(o[:]) }

// MarshalText encodes o in hexadecimal.
func (o Origin) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, o[:]), nil }

// UnmarshalText decodes 32 hexadecimal digits.
func (o *Origin) UnmarshalText(text []byte) error { return decodeHex("origin", o[:], text) }

// OrderID is a big-endian 8-byte deadline followed by 24 hash bytes. Owners sign it as is.
type OrderID [32]byte

// String returns id in hexadecimal.
func (id OrderID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText encodes id in hexadecimal.
func (id OrderID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText decodes 64 hexadecimal digits.
func (id *OrderID) UnmarshalText(text []byte) error { return decodeHex("order ID", id[:], text) }

// ParseOrderID parses 64 hexadecimal digits.
func ParseOrderID(text string) (parsed OrderID, err error) {
	err = parsed.UnmarshalText([]byte(text))
	return parsed, err
}

// NewOrderID combines deadline with the first 24 bytes of hash.
func NewOrderID(deadline Timestamp, hash [32]byte) OrderID {
	var id OrderID
	binary.BigEndian.PutUint64(id[:], uint64(deadline))
	copy(id[8:], hash[:])
	return id
}

// Deadline returns the deadline of the order.
func (id OrderID) Deadline() Timestamp { return Timestamp(binary.BigEndian.Uint64(id[:])) }

// Origin returns the origin of the states that the order produces: its first 16 hash bytes.
func (id OrderID) Origin() Origin { return Origin(id[8:24]) }

func decodeHex(name string, destination, text []byte) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("%w: %s %.140q has %d characters, expected %d hexadecimal digits",
			ErrInvalidIdentifier, name, text, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%w: %s %q is not hexadecimal", ErrInvalidIdentifier, name, text)
	}
	return nil
}

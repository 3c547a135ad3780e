package receipt

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/label"
)

// MaxKindSize is the limit on the size of State.Kind in bytes.
const MaxKindSize = 64

// termsPrefix precedes the terms of a state, in place of the size of its kind. A state without terms omits both.
const termsPrefix = 0x7f

// ErrMalformedState matches every error of State.Validate and ValidateKind.
var ErrMalformedState = errors.New("malformed state")

// State is one version of a receipt.
type State struct {
	ID ID `json:"id"`
	// Version is 0 for a new ID and grows by 1 with each transfer or restoration.
	Version uint64 `json:"version"`
	// Kind names the commodity and grade, such as "copper/A".
	Kind       string         `json:"kind"`
	Backing    Backing        `json:"backing"`
	Owner      PublicKey      `json:"owner"`
	Controller label.LedgerID `json:"controller"`
	Origin     Origin         `json:"origin"`
	// Terms is nil for a state that only its owner controls.
	Terms *Terms `json:"terms,omitempty"`
}

// ValidateKind checks that kind is printable UTF-8 of 1 to MaxKindSize bytes.
func ValidateKind(kind string) error {
	if len(kind) == 0 || len(kind) > MaxKindSize {
		return fmt.Errorf("%w: kind has %d bytes, expected 1 to %d", ErrMalformedState, len(kind), MaxKindSize)
	}
	for _, character := range kind {
		if isPrintableASCII := character >= ' ' && character <= '~'; !isPrintableASCII && (character == utf8.RuneError || unicode.IsControl(character)) {
			return fmt.Errorf("%w: kind %q has a control character or is not UTF-8", ErrMalformedState, kind)
		}
	}
	return nil
}

// Validate checks that s is well formed in a network of ledgerCount ledgers.
func (s *State) Validate(ledgerCount int) error {
	if int(s.Controller) >= ledgerCount {
		return fmt.Errorf("%w: controller is %d, expected less than %d", ErrMalformedState, s.Controller, ledgerCount)
	}
	if err := cmp.Or(s.Backing.validate(ledgerCount), s.Terms.validate()); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedState, err)
	}
	return ValidateKind(s.Kind)
}

// Clone returns a copy of s that shares only its Terms with it.
func (s *State) Clone() State {
	clone := *s
	clone.Backing = slices.Clone(s.Backing)
	return clone
}

// Equal reports whether all fields of s and other are equal.
func (s *State) Equal(other *State) bool {
	return s.ID == other.ID && s.Version == other.Version && s.Kind == other.Kind && s.Owner == other.Owner &&
		s.Controller == other.Controller && s.Origin == other.Origin && slices.Equal(s.Backing, other.Backing) && s.Terms.GetValue() == other.Terms.GetValue()
}

// Digest returns the hash of all fields of s.
func (s *State) Digest() Digest {
	return hashing.Sum256(s.AppendTo(append(make([]byte, 0, preimage.BufferSize), preimage.StateTag...)))
}

// SelectShare returns s with only the backing of issuer, which must have a share. The result shares memory with s.
func (s *State) SelectShare(issuer label.LedgerID) State {
	selected := *s
	index, _ := s.Backing.findShare(issuer)
	selected.Backing = s.Backing[index : index+1 : index+1]
	return selected
}

// AsInput returns the order input that s matches.
func (s *State) AsInput() Input {
	return Input{Source: s.Controller, ID: s.ID, Digest: s.Digest(), Owner: s.Owner}
}

// AppendTo appends the canonical encoding of s.
func (s *State) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, s.ID[:]...)
	buffer = binary.AppendUvarint(buffer, s.Version)
	if s.Terms != nil {
		buffer = s.Terms.appendTo(append(buffer, termsPrefix))
	}
	buffer = codec.AppendString(buffer, s.Kind)
	buffer = codec.AppendCount(buffer, len(s.Backing))
	for _, share := range s.Backing { // This is Backing.AppendTo. The owner covers what AppendUvarint overwrites.
		buffer = codec.AppendUvarint(append(buffer, byte(share.Issuer)), share.Quantity)
	}
	buffer = append(buffer, s.Owner[:]...)
	buffer = append(buffer, byte(s.Controller))
	return append(buffer, s.Origin[:]...)
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into s, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (s *State) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	s.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (s *State) decode(reader *codec.Reader) {
	reader.ReadInto(s.ID[:])
	s.Version, s.Terms = reader.ReadUvarint(), nil
	if encoded, offset := reader.Position(); offset < len(encoded) && encoded[offset] == termsPrefix {
		reader.ReadUint8()
		s.Terms = decodeTerms(reader)
		if s.Terms == nil {
			reader.Failf("terms are present but empty")
		}
	}
	if kind := reader.ReadFixed(reader.ReadCount("kind byte", MaxKindSize)); string(kind) != s.Kind {
		s.Kind = internKind(kind)
	}
	s.Backing.decode(reader)
	reader.ReadInto(s.Owner[:])
	s.Controller = label.LedgerID(reader.ReadUint8())
	reader.ReadInto(s.Origin[:])
}

// ParseState decodes a complete canonical encoding. It does not call Validate.
func ParseState(encoded []byte) (State, error) {
	var state State
	reader := codec.NewReader(encoded)
	state.decode(&reader)
	return state, reader.Finish()
}

// Position locates an input or output in an order.
type Position struct {
	// Item is the index of the item in the complete order.
	Item int
	// Index is the index among the item's inputs or outputs.
	Index int
}

// DeriveID returns the hash from which the ID of the new receipt at position in the order or issue request
// orderID is made. Item.DeriveOutputID returns that ID.
func DeriveID(orderID OrderID, position Position) ID {
	buffer := append(append(make([]byte, 0, 64), preimage.NewIDTag...), orderID[:]...)
	hash := hashing.Sum256(preimage.AppendPosition(buffer, position.Item, position.Index))
	return ID(hash[:])
}

// TransitDigest returns the digest that an Export produces from the state
// digest of the input at position. The destination holds it.
func TransitDigest(stateDigest Digest, orderID OrderID, position Position) Digest {
	buffer := preimage.AppendTransitPrefix(make([]byte, 0, 96), stateDigest[:], orderID[:])
	return hashing.Sum256(preimage.AppendPosition(buffer, position.Item, position.Index))
}

// ReturnedDigest returns the digest that a Return produces from transit. The source holds it.
func ReturnedDigest(transit Digest) Digest {
	return hashing.Sum256(append(append(make([]byte, 0, 64), preimage.ReturnedTag...), transit[:]...))
}

// RestoreState returns the state that a Restore produces from the exported
// state and its returned digest. The result shares exported.Backing.
func RestoreState(exported *State, returned Digest) State {
	restored := *exported
	restored.Version++
	restored.Origin = Origin(returned[:])
	return restored
}

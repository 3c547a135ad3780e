package receipt

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/label"
)

// A dishonest ledger can export a forgery under the ID of a real receipt. Kind and backing
// never change while a receipt keeps its ID, so they distinguish the two.

// HasSameAsset reports whether s and other have equal kind and backing.
func (s *State) HasSameAsset(other *State) bool {
	return s.Kind == other.Kind && slices.Equal(s.Backing, other.Backing)
}

// Variant is a state's first issuer and a checksum of its kind and backing. 0 means unknown.
// The checksum need not resist collisions: only a dishonest first issuer confirms a forgery
// that names it, and that issuer can block the real receipt anyway.
type Variant uint32

const (
	variantIssuerShift = 24
	variantKnownBit    = 1 << (variantIssuerShift - 1)
)

// ComputeVariant returns the variant of s at the ledger holder. An honest ledger
// exports each version of one ID and variant once. The first issuer holds only states
// that its registry has, so it omits the checksum.
func (s *State) ComputeVariant(holder label.LedgerID) Variant {
	if len(s.Backing) == 0 {
		return 0
	}
	variant := Variant(s.Backing[0].Issuer)<<variantIssuerShift | variantKnownBit
	if s.Backing[0].Issuer == holder {
		return variant
	}
	checksum := xxhash.Sum64(append(s.Backing.AppendTo(make([]byte, 0, 160)), s.Kind...))
	return variant | Variant(checksum%variantKnownBit)
}

// FirstIssuer returns the lowest issuer of the states of v.
func (v Variant) FirstIssuer() label.LedgerID { return label.LedgerID(v >> variantIssuerShift) }

// Slot identifies one of several records that a ledger has under one ID.
type Slot uint16

const (
	// NoSlot is the slot of an ID's only record.
	NoSlot Slot = iota
	// PrimarySlot holds the variant that reached the ledger first.
	PrimarySlot
	firstIssuerSlot
	slotCount = firstIssuerSlot + label.MaxLedgers
)

// GetIssuerSlot returns the slot of a later variant whose first issuer is issuer.
func GetIssuerSlot(issuer label.LedgerID) Slot { return firstIssuerSlot + Slot(issuer) }

// IsValid reports whether s is PrimarySlot or an issuer's slot.
func (s Slot) IsValid() bool { return s != NoSlot && s < slotCount }

const slotKeyPrefix = "Tslot"

// ComputeSlotKey returns the key that selects one record of id, in place of id, in a
// read or an endorsement. For NoSlot it is id.
func (id ID) ComputeSlotKey(slot Slot) ID {
	if slot == NoSlot {
		return id
	}
	hash := hashing.Sum256(append([]byte(slotKeyPrefix), id[:]...))
	copy(hash[:], slotKeyPrefix)
	return ID(hash[:]).ReplaceSlot(slot)
}

// ReplaceSlot returns the key of slot for the receipt that the slot key id belongs to.
func (id ID) ReplaceSlot(slot Slot) ID {
	binary.BigEndian.PutUint16(id[len(slotKeyPrefix):], uint16(slot))
	return id
}

// IsSlotKey reports whether id has the form of a slot key, as one derived ID in 2^48 does.
func (id ID) IsSlotKey() bool {
	return string(id[:len(slotKeyPrefix)]) == slotKeyPrefix && id.GetSlot().IsValid()
}

// GetSlot returns the slot that the slot key id selects.
func (id ID) GetSlot() Slot { return Slot(binary.BigEndian.Uint16(id[len(slotKeyPrefix):])) }

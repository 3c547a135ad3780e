package state

import (
	"encoding/binary"
	"math"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// A tombstone is a status and a destination, then a variant and a version of 4 bytes
// each. Without flagTombstoneHasVariant, the version has all 8 bytes.
const (
	TombstoneSize           = 10
	flagTombstoneHasVariant = 0x80
	// tombstoneStatusMask also omits a flag of rules version 3.
	tombstoneStatusMask = 0x3f
	// largeVersion means that the version is in largeVersions. Only a forgery reaches it.
	largeVersion = math.MaxUint32
)

// Tombstone is what remains of a record that is no longer live here.
type Tombstone struct {
	Status  message.Status
	MovedTo label.LedgerID
	// Variant is 0 for a record of rules version 0 or 1. Its version then applies to every variant.
	Variant receipt.Variant
	Version uint64
}

// AppendTombstone appends the encoding of the tombstone for key, and stores a large version.
func (s *State) AppendTombstone(buffer []byte, key receipt.ID, t Tombstone) []byte {
	if t.Variant == 0 {
		return binary.BigEndian.AppendUint64(append(buffer, byte(t.Status), byte(t.MovedTo)), t.Version)
	}
	if t.Version >= largeVersion {
		s.largeVersions.Put(key[:], binary.BigEndian.AppendUint64(nil, t.Version))
	}
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(t.Status)|flagTombstoneHasVariant, byte(t.MovedTo)), uint32(t.Variant))
	return binary.BigEndian.AppendUint32(buffer, uint32(min(t.Version, largeVersion)))
}

// GetTombstone returns the tombstone of key, or one with message.StatusUnknown.
func (s *State) GetTombstone(key receipt.ID) Tombstone {
	value, found := s.tombstones.Get(key[:])
	if !found {
		return Tombstone{}
	}
	t := Tombstone{Status: message.Status(value[0] & tombstoneStatusMask), MovedTo: label.LedgerID(value[1])}
	if value[0]&flagTombstoneHasVariant == 0 {
		t.Version = binary.BigEndian.Uint64(value[2:])
		return t
	}
	t.Variant, t.Version = receipt.Variant(binary.BigEndian.Uint32(value[2:])), uint64(binary.BigEndian.Uint32(value[6:]))
	if t.Version == largeVersion {
		t.Version = GetUint64(s.largeVersions, key[:])
	}
	return t
}

// ReplaceWithTombstone replaces any record of key by a tombstone.
func (s *State) ReplaceWithTombstone(key receipt.ID, replacement Tombstone) {
	s.Receipts.DeleteRecord(key[:])
	s.tombstones.Put(key[:], s.AppendTombstone(make([]byte, 0, TombstoneSize), key, replacement))
}

// StoreTombstone replaces the live record of key, which therefore has no tombstone, by a result of AppendTombstone.
func (s *State) StoreTombstone(key, encoded []byte) {
	s.Receipts.DeleteRecord(key)
	s.tombstones.Insert(key, encoded)
}

// DeleteTombstone precedes the storing of a live record under key.
func (s *State) DeleteTombstone(key receipt.ID) { s.tombstones.Delete(key[:]) }

// HasAnyRecord reports whether id has a live record or a tombstone.
func (s *State) HasAnyRecord(id receipt.ID) bool {
	return HasKey(s.Receipts.Heads, id[:]) || HasKey(s.tombstones, id[:])
}

package legacy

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
	tombstoneSize             = 10
	flagTombstoneHasVariant   = 0x80
	flagTombstoneWasConfirmed = 0x40
	// largeVersion means that the version is in largeVersions. Only a forgery reaches it.
	largeVersion = math.MaxUint32
)

// tombstone is what remains of a record that is no longer live here.
type tombstone struct {
	status  message.Status
	movedTo label.LedgerID
	// variant is 0 for a record from before rulesVersion2. Its version then applies to every variant.
	variant receipt.Variant
	version uint64
	// wasConfirmed means that the record was confirmed when it was exported. It is false before rulesVersion3.
	wasConfirmed bool
}

// appendTombstone appends the encoding of the tombstone for key, and stores a large version.
func (l *Ledger) appendTombstone(buffer []byte, key receipt.ID, t tombstone) []byte {
	flags := byte(t.status)
	if t.wasConfirmed {
		flags |= flagTombstoneWasConfirmed
	}
	if t.variant == 0 {
		return binary.BigEndian.AppendUint64(append(buffer, flags, byte(t.movedTo)), t.version)
	}
	if t.version >= largeVersion {
		l.largeVersions.Put(key[:], binary.BigEndian.AppendUint64(nil, t.version))
	}
	buffer = binary.BigEndian.AppendUint32(append(buffer, flags|flagTombstoneHasVariant, byte(t.movedTo)), uint32(t.variant))
	return binary.BigEndian.AppendUint32(buffer, uint32(min(t.version, largeVersion)))
}

// getTombstone returns the tombstone of key, or one with message.StatusUnknown.
func (l *Ledger) getTombstone(key receipt.ID) tombstone {
	value, found := l.tombstones.Get(key[:])
	if !found {
		return tombstone{}
	}
	t := tombstone{status: message.Status(value[0] &^ (flagTombstoneHasVariant | flagTombstoneWasConfirmed)), movedTo: label.LedgerID(value[1])}
	t.wasConfirmed = value[0]&flagTombstoneWasConfirmed != 0
	if value[0]&flagTombstoneHasVariant == 0 {
		t.version = binary.BigEndian.Uint64(value[2:])
		return t
	}
	t.variant, t.version = receipt.Variant(binary.BigEndian.Uint32(value[2:])), uint64(binary.BigEndian.Uint32(value[6:]))
	if t.version == largeVersion {
		t.version = getUint64(l.largeVersions, key[:])
	}
	return t
}

// replaceWithTombstone replaces any record of key by a tombstone.
func (l *Ledger) replaceWithTombstone(key receipt.ID, replacement tombstone) {
	l.storeTombstone(key[:], l.appendTombstone(make([]byte, 0, tombstoneSize), key, replacement))
}

func (l *Ledger) storeTombstone(key, encoded []byte) {
	l.receipts.Delete(key)
	l.receiptTails.Delete(key)
	l.tombstones.Put(key, encoded)
}

func (l *Ledger) hasAnyRecord(id receipt.ID) bool {
	return hasKey(l.receipts, id[:]) || hasKey(l.tombstones, id[:])
}

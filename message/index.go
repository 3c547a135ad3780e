package message

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/receipt"
)

// Archive index keys select candidate blocks. Keys can collide, so a reader
// filters the blocks' contents.
//
// No query uses these two. They are still written, because replicas of different
// releases compare archive entries by a digest that covers the index keys.
const (
	// IndexKeyOfKeyChanges marks the blocks with an EventKeysChanged.
	IndexKeyOfKeyChanges uint64 = 0x9e3779b97f4a7c15
	// IndexKeyOfFaults marks the blocks with an EventLedgerFaulty.
	IndexKeyOfFaults uint64 = 0xbf58476d1ce4e5b9
)

// IndexKeyOfOrder returns the archive index key of an order or request ID. It
// marks the blocks that have an event with that ID or that applied a
// statement of that order from another ledger.
func IndexKeyOfOrder(id receipt.OrderID) uint64 { return binary.BigEndian.Uint64(id[24:]) }

// IndexKeyOfReceipt returns the archive index key of a receipt ID. It marks
// the blocks with an event that changed the receipt and, at its issuers, those
// that received a statement that consumes or produces it.
func IndexKeyOfReceipt(id receipt.ID) uint64 {
	return binary.BigEndian.Uint64(id[:]) ^ binary.BigEndian.Uint64(id[8:])
}

// IndexKeyOfWarrant returns the archive index key of the block that issued a
// warrant number. From rules version 2 on, blocks have the key of the normalized number.
func IndexKeyOfWarrant(number string) uint64 {
	return IndexKeyOfWarrantHash(HashWarrantNumber(number))
}

// IndexKeyOfWarrantHash is IndexKeyOfWarrant for a result of HashWarrantNumber.
func IndexKeyOfWarrantHash(hash receipt.Digest) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// HashWarrantNumber returns the digest under which an issuer records number.
func HashWarrantNumber(number string) receipt.Digest {
	var buffer [32 + MaxWarrantNumberBytes]byte
	return hashing.Sum256(append(append(buffer[:0], "tessera/warrant\x00"...), number...))
}

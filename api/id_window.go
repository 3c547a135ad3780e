package api

import (
	"encoding/binary"
	"math"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxRangeSpan bounds the work of one HoldingsQuery.
const maxRangeSpan = 8

// IDWindow selects the receipt IDs whose first 8 bytes, as a big-endian number, are at least Start and below End.
// An End of 0 is no bound, so the zero value selects all IDs.
type IDWindow struct {
	Start uint64 `json:"start,omitzero"`
	End   uint64 `json:"end,omitzero"`
}

// Contains reports whether w selects id.
func (w IDWindow) Contains(id receipt.ID) bool {
	prefix := binary.BigEndian.Uint64(id[:])
	return prefix >= w.Start && prefix <= w.End-1
}

// Width returns the difference between the last and the first number in w.
func (w IDWindow) Width() uint64 { return w.End - 1 - w.Start }

// HoldingsRangeSlots returns the number of table slots that one HoldingsQuery with w scans. A narrow window selects few of them, so it covers more.
func (w IDWindow) HoldingsRangeSlots() uint64 {
	return HoldingsRangeSize * min(math.MaxUint64/max(w.Width(), 1), maxRangeSpan)
}

// ListCursor is the position in a list of receipts that is read in parts. The zero value is its start.
// It holds the whole position, so any client can resume from its JSON form.
type ListCursor struct {
	// Window has the IDs of the next part, unless they are too many.
	Window IDWindow `json:"window,omitzero"`
	// Unavailable ledgers did not answer for an earlier part, and are not asked again.
	Unavailable label.Set `json:"unavailable,omitzero"`
	// Heights encodes the height of each ledger when the latest part was read.
	Heights string `json:"heights,omitzero"`
	// IsInexact reports that the parts so far may show both the inputs and the outputs of a merge or split, or neither.
	IsInexact bool `json:"inexact,omitzero"`
	// PartCount is the number of earlier parts.
	PartCount uint32 `json:"parts,omitzero"`
}

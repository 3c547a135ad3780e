package api

import (
	"math/big"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// The query kinds of statements. Honest replicas with the same blocks return the same bytes.
const (
	// QueryCut takes a CutQuery and returns a CutResult.
	QueryCut = "cut"
	// QueryPastHoldings takes a StatementQuery and returns a StatementPage with the owner's receipts.
	QueryPastHoldings = "past-holdings"
	// QueryStock takes a StatementQuery without an owner, and returns a StatementPage with the locked or frozen receipts.
	QueryStock = "stock"
	// QueryCheckpoint takes a height, and returns the one from which this replica replays a statement for it. Replicas differ in that.
	QueryCheckpoint = "checkpoint"
	// QuerySettled takes a SettledQuery and returns one boolean for each order.
	QuerySettled = "settled"
)

// MaxSettledOrders bounds SettledQuery.OrderIDs.
const MaxSettledOrders = 512

// CutQuery asks for the last block of a ledger that a statement can include.
type CutQuery struct {
	// MaxTimes has, for each ledger, the time of its last block that the statement may include.
	MaxTimes []receipt.Timestamp `json:"max_times"`
	Retired  label.Set           `json:"retired,omitzero"`
}

// CutResult answers a CutQuery.
type CutResult struct {
	// IsOpen means that the ledger has no block after its maximum time yet. The other fields are then zero.
	IsOpen bool   `json:"open,omitempty"`
	Height uint64 `json:"height"`
	// MaxTime is lower than that of the query if a block has received a message from after its sender's maximum time.
	MaxTime receipt.Timestamp `json:"max_time"`
	// PrecedesRetirement means that the retirements were not complete at that block.
	PrecedesRetirement bool `json:"precedes_retirement,omitempty"`
	// Retired has the ledgers that this one has sealed by now.
	Retired label.Set `json:"retired,omitzero"`
}

// StatementQuery selects live receipts after the block at Height.
type StatementQuery struct {
	OwnerAccess
	// AsHolder selects the receipts that are locked to Owner instead.
	AsHolder bool   `json:"as_holder,omitempty"`
	Height   uint64 `json:"height"`
	// Retired excludes the receipts that were exported to these ledgers, and includes the issuer's shares of those stranded there.
	Retired label.Set  `json:"retired,omitzero"`
	StartID receipt.ID `json:"start_id"`
}

// StatementPage answers a StatementQuery.
type StatementPage struct {
	// Holdings has concatenated encodings of Holding, ordered by ID.
	Holdings []byte `json:"holdings"`
	// NextID is the StartID of the next page, or nil after the last one.
	NextID *receipt.ID `json:"next_id"`
	// Outstanding has the issued less the redeemed quantity by kind, on the first page of a QueryStock.
	Outstanding map[string]*big.Int `json:"outstanding,omitempty"`
}

// SettledQuery asks a destination which orders it has settled up to MaxHeight.
type SettledQuery struct {
	OrderIDs  []receipt.OrderID `json:"order_ids"`
	MaxHeight uint64            `json:"max_height"`
}

// Holding is a live receipt without its label.
type Holding struct {
	State receipt.State
	// OrderID and Destination are zero unless the receipt is OUTGOING.
	OrderID     receipt.OrderID
	Destination label.LedgerID
	// Upstream has the retired ledgers in the label, if the receipt has one issuer, which remains. A retirement can have voided such a copy.
	Upstream label.Set
	// IsUnverified is not encoded. A client sets it for cash that has not moved since, and is now unconfirmed, disputed or tainted.
	IsUnverified bool
}

// The flags of an encoded Holding.
const (
	holdingIsOutgoing = 1 << iota
	holdingHasUpstream
)

// IsOutgoing reports whether the controller awaits the outcome of OrderID.
func (h *Holding) IsOutgoing() bool { return h.OrderID != receipt.OrderID{} }

// AppendTo appends the canonical encoding of h.
func (h *Holding) AppendTo(buffer []byte) []byte {
	buffer = append(h.State.AppendTo(buffer), 0)
	flagsIndex := len(buffer) - 1
	if h.IsOutgoing() {
		buffer[flagsIndex] |= holdingIsOutgoing
		buffer = append(append(buffer, byte(h.Destination)), h.OrderID[:]...)
	}
	if !h.Upstream.IsEmpty() {
		buffer[flagsIndex] |= holdingHasUpstream
		buffer = h.Upstream.AppendTo(buffer)
	}
	return buffer
}

// VisitHoldings decodes concatenated results of AppendTo. The Holding is valid only during the call of visit.
func VisitHoldings(encoded []byte, visit func(*Holding)) error {
	var holding Holding
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		reader.Advance(holding.State.DecodeAt(reader.Position()))
		holding.OrderID, holding.Destination, holding.Upstream = receipt.OrderID{}, 0, label.Set{}
		flags := reader.ReadUint8()
		if flags&holdingIsOutgoing != 0 {
			holding.Destination = label.LedgerID(reader.ReadUint8())
			reader.ReadInto(holding.OrderID[:])
		}
		if flags&holdingHasUpstream != 0 {
			reader.Advance(holding.Upstream.DecodeAt(reader.Position()))
		}
		if reader.Err() != nil {
			return reader.Err()
		}
		visit(&holding)
	}
	return nil
}

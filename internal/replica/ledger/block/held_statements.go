package block

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// HeldStatements keeps received statements for a later block: the Exports of a waiting or refused order
// at its destination, and deferred Returns at a source. Their keys differ, because only a destination returns.
type HeldStatements struct {
	// records maps an order ID and an author to a height and the statement.
	records *table.Table
	buffer  []byte
}

// HeldKeySize is the size of a result of MakeHeldKey.
const HeldKeySize = state.OrderIDSize + 1

// DeclareHeldStatements declares the table in the store of source.
func DeclareHeldStatements(source *state.State) *HeldStatements {
	return &HeldStatements{records: source.Store.NewBlobTable("held_exports", HeldKeySize).PartitionBy(receipt.RoutingKeyOffset).SpillAbove(source.Limits.ParkedBytes)}
}

// MakeHeldKey returns the key of the statement of author about orderID.
func MakeHeldKey(orderID *receipt.OrderID, author label.LedgerID) *[HeldKeySize]byte {
	key := &[HeldKeySize]byte{state.OrderIDSize: byte(author)}
	copy(key[:], orderID[:])
	return key
}

// HoldStatement keeps statement. A later LoadStatement gives it height as its SenderHeight.
func (h *HeldStatements) HoldStatement(statement *Message, height uint64) {
	h.buffer = append(binary.BigEndian.AppendUint64(h.buffer[:0], height), statement.Encoded...)
	h.records.Put(MakeHeldKey(&statement.OrderID, statement.Author)[:], h.buffer)
}

// HasStatement reports whether a statement of author is held.
func (h *HeldStatements) HasStatement(orderID *receipt.OrderID, author label.LedgerID) bool {
	return state.HasKey(h.records, MakeHeldKey(orderID, author)[:])
}

// PrefetchStatement speeds up a later LoadStatement.
func (h *HeldStatements) PrefetchStatement(orderID *receipt.OrderID, author label.LedgerID) {
	h.records.Prefetch(MakeHeldKey(orderID, author)[:])
}

// LoadStatement returns nil, or a message that is valid until the next write to h. The caller calls Release.
func (h *HeldStatements) LoadStatement(context *Context, orderID *receipt.OrderID, author label.LedgerID) *Message {
	value, found := h.records.Get(MakeHeldKey(orderID, author)[:])
	if !found {
		return nil
	}
	context.ChargeWork(len(value))
	return NewMessage(author, binary.BigEndian.Uint64(value), orderID, value[state.HeightSize:])
}

// DeleteStatement deletes any held statement of author.
func (h *HeldStatements) DeleteStatement(orderID *receipt.OrderID, author label.LedgerID) {
	h.records.Delete(MakeHeldKey(orderID, author)[:])
}

package challenge

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/transition"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxReturnedOrders keeps the statements of a Gap within one Relay.
const maxReturnedOrders = proof.MaxRelayStatements - 2

// Gap says that a ledger exported a receipt to another ledger, and also exported a
// higher version of it. If the ledger is honest, the receipt came back in between,
// by a statement of another ledger: the arrival. A Gap is no Evidence, because
// nobody can prove that an arrival does not exist.
type Gap struct {
	Exporter                    label.LedgerID
	Receipt                     receipt.ID
	FirstVersion, SecondVersion uint64
	// FirstOrder exported FirstVersion, at the exporter's block time FirstTime.
	FirstOrder receipt.OrderID
	FirstTime  receipt.Timestamp
	// ReturnedOrders were refused by the exporter, so their Exports are no arrivals.
	ReturnedOrders []receipt.OrderID
}

// FindState returns the state of receipt id among the States of statement, or nil.
func FindState(statement *transition.Statement, id receipt.ID) *receipt.State {
	index := slices.IndexFunc(statement.States, func(state receipt.State) bool { return state.ID == id })
	if index < 0 {
		return nil
	}
	return &statement.States[index]
}

// Equal reports whether all fields of g and other are equal.
func (g *Gap) Equal(other *Gap) bool { return slices.Equal(g.AppendTo(nil), other.AppendTo(nil)) }

// AppendTo appends the canonical encoding of g.
func (g *Gap) AppendTo(buffer []byte) []byte {
	buffer = append(append(buffer, byte(g.Exporter)), g.Receipt[:]...)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, g.FirstVersion), g.SecondVersion)
	buffer = binary.BigEndian.AppendUint64(append(buffer, g.FirstOrder[:]...), uint64(g.FirstTime))
	buffer = codec.AppendCount(buffer, len(g.ReturnedOrders))
	for _, order := range g.ReturnedOrders {
		buffer = append(buffer, order[:]...)
	}
	return buffer
}

// Decode reads g from reader.
func (g *Gap) Decode(reader *codec.Reader) {
	g.Exporter = label.LedgerID(reader.ReadUint8())
	reader.ReadInto(g.Receipt[:])
	g.FirstVersion = reader.ReadUvarint()
	g.SecondVersion = reader.ReadUvarint()
	reader.ReadInto(g.FirstOrder[:])
	g.FirstTime = receipt.Timestamp(reader.ReadUint64())
	g.ReturnedOrders = make([]receipt.OrderID, reader.ReadCount("returned order", maxReturnedOrders))
	for index := range g.ReturnedOrders {
		reader.ReadInto(g.ReturnedOrders[index][:])
	}
}

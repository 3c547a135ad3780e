package reclaim

import (
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// SealedExport is what a source keeps of an order whose inputs were OUTGOING when it sealed their destination.
type SealedExport struct {
	Destination label.LedgerID
	OrderID     receipt.OrderID
	// Order is nil if the inputs were exported before rules version 3.
	Order  *OrderOutline
	Inputs []ExportedInput
}

// OrderOutline describes an order in a size that does not depend on its items.
type OrderOutline struct {
	Summary receipt.OrderSummary
	// InputCount includes the inputs at other sources.
	InputCount int
}

// ExportedInput is one input of a SealedExport.
type ExportedInput struct {
	State    receipt.State
	Position receipt.Position
}

// AppendTo appends the encoding of o.
func (o *OrderOutline) AppendTo(buffer []byte) []byte {
	return codec.AppendCount(o.Summary.AppendTo(buffer), o.InputCount)
}

// ReadOrderOutline decodes a result of OrderOutline.AppendTo.
func ReadOrderOutline(reader *codec.Reader) *OrderOutline {
	outline := new(OrderOutline)
	reader.Advance(outline.Summary.DecodeAt(reader.Position()))
	outline.InputCount = int(reader.ReadBounded("input count", receipt.MaxInputs))
	return outline
}

// AppendTo appends the encoding of e, which starts with its destination.
func (e *SealedExport) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(append(append(buffer, byte(e.Destination)), e.OrderID[:]...), e.Order != nil)
	if e.Order != nil {
		buffer = e.Order.AppendTo(buffer)
	}
	buffer = codec.AppendCount(buffer, len(e.Inputs))
	for index := range e.Inputs {
		buffer = appendPosition(e.Inputs[index].State.AppendTo(buffer), e.Inputs[index].Position)
	}
	return buffer
}

package receipt

import "github.com/tevora-clearing/tessera/internal/common/codec"

// OrderSummary is the preimage of an order ID. It proves the order's header without its items.
type OrderSummary struct {
	Header    OrderHeader
	ItemCount int
	ItemsRoot [32]byte
}

// ComputeID returns the ID of the order.
func (s *OrderSummary) ComputeID(network NetworkID) OrderID {
	return s.Header.computeOrderID(network, s.ItemCount, s.ItemsRoot)
}

// ComputeSummary returns the summary of the complete order. It fails if ComputeID does.
func (p *PartialOrder) ComputeSummary() (OrderSummary, error) {
	root, err := p.computeItemsRoot()
	return OrderSummary{Header: p.Header, ItemCount: len(p.Items) + p.OmittedCount, ItemsRoot: root}, err
}

// AppendTo appends the canonical encoding of s.
func (s *OrderSummary) AppendTo(buffer []byte) []byte {
	return append(codec.AppendCount(s.Header.AppendTo(buffer), s.ItemCount), s.ItemsRoot[:]...)
}

// DecodeAt reads the output of AppendTo from encoded[offset:] into s, and returns
// the offset at which it ends. It checks only the encoding.
func (s *OrderSummary) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	s.Header.decode(&reader)
	s.ItemCount = int(reader.ReadBounded("item count", MaxInputs))
	reader.ReadInto(s.ItemsRoot[:])
	return reader.Offset(), reader.Err()
}

package receipt

import (
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
)

// PartialOrder is an order's header and some of its items, with the Merkle
// proof that ties them to the order ID. PartialOrder{Order: order} is the
// complete order. The methods promoted from Order see only the included items.
type PartialOrder struct {
	Order
	// Indexes holds each included item's index in the complete order, in
	// ascending order. It is empty if the order is complete.
	Indexes []int
	// OmittedCount is the number of items that are not included.
	OmittedCount int
	// Proof holds the hashes that stand for the omitted items.
	Proof [][32]byte
}

// IsComplete reports whether p includes every item. Its only item can still be abbreviated.
func (p *PartialOrder) IsComplete() bool { return p.OmittedCount == 0 }

// Validate is Order.Validate for the included items.
func (p *PartialOrder) Validate(ledgerCount int) error {
	return p.validate(ledgerCount, p.IsComplete())
}

// ItemIndex returns the index in the complete order of p.Items[includedIndex].
func (p *PartialOrder) ItemIndex(includedIndex int) int {
	if p.IsComplete() {
		return includedIndex
	}
	return p.Indexes[includedIndex]
}

// ListNewIDs returns the IDs that an included merge or split creates if p settles. A transfer creates none.
func (p *PartialOrder) ListNewIDs(orderID OrderID, includedIndex int) (ids []ID) {
	if item := &p.Items[includedIndex]; item.Type != Transfer {
		for index := range item.OutputCount() {
			ids = append(ids, item.DeriveOutputID(orderID, &p.Header, Position{Item: p.ItemIndex(includedIndex), Index: index}))
		}
	}
	return ids
}

// Inputs iterates over the included inputs, with their positions in the complete order.
func (p *PartialOrder) Inputs(yield func(Position, *Input) bool) {
	for position, input := range p.Order.Inputs {
		if !yield(Position{Item: p.ItemIndex(position.Item), Index: position.Index}, input) {
			return
		}
	}
}

// ComputeID returns the ID of the complete order. It fails if Indexes or Proof is malformed.
func (p *PartialOrder) ComputeID(network NetworkID) (OrderID, error) {
	root, err := p.computeItemsRoot()
	if err != nil {
		return OrderID{}, err
	}
	return p.Header.computeOrderID(network, len(p.Items)+p.OmittedCount, root), nil
}

func (p *PartialOrder) computeItemsRoot() (merkle.Hash, error) {
	leaves := p.appendLeafHashes(make([]merkle.Hash, 0, 1))
	if p.IsComplete() {
		return merkle.ComputeRoot(leaves), nil
	}
	itemCount := len(p.Items) + p.OmittedCount
	root, ok := merkle.ComputeRootFromSubset(leaves, p.Indexes, itemCount, p.Proof)
	if !ok {
		return root, fmt.Errorf("%w: %d item indexes and %d proof hashes do not fit an order of %d items",
			ErrMalformedOrder, len(p.Indexes), len(p.Proof), itemCount)
	}
	return root, nil
}

// ItemSelector extracts partial orders from one complete order, and hashes its items at most once.
type ItemSelector struct {
	Order *Order
	tree  merkle.Tree
}

func (s *ItemSelector) ensureTree() {
	if s.tree.Len() == 0 {
		s.tree.Build(s.Order.appendLeafHashes(make([]merkle.Hash, 0, 16)))
	}
}

// ComputeID is Order.ComputeID. Afterwards a copy of s selects items without hashing,
// also if its Order is replaced by an equal one.
func (s *ItemSelector) ComputeID(network NetworkID) OrderID {
	s.ensureTree()
	return s.Order.Header.computeOrderID(network, len(s.Order.Items), s.tree.Root())
}

// SelectItems returns the partial order with the items at indexes, which must
// be non-empty, strictly ascending and in range. The result shares memory with
// the order and with indexes.
func (s *ItemSelector) SelectItems(indexes []int) PartialOrder {
	if len(indexes) == len(s.Order.Items) {
		return PartialOrder{Order: *s.Order}
	}
	s.ensureTree()
	items := make([]Item, len(indexes))
	for includedIndex, index := range indexes {
		items[includedIndex] = s.Order.Items[index]
	}
	return PartialOrder{
		Order:        Order{Header: s.Order.Header, Items: items},
		Indexes:      indexes,
		OmittedCount: len(s.Order.Items) - len(items),
		Proof:        s.tree.AppendSubsetProof(nil, indexes),
	}
}

// AppendTo appends the canonical encoding of p.
func (p *PartialOrder) AppendTo(buffer []byte) []byte { return p.appendProof(p.Order.AppendTo(buffer)) }

// DecodeAt reads the output of AppendTo from encoded[offset:] into p, reusing its
// memory, and returns the offset at which it ends. It checks only the encoding.
func (p *PartialOrder) DecodeAt(encoded []byte, offset int) (end int, err error) {
	reader := codec.NewReaderAt(encoded, offset)
	p.decode(&reader)
	return reader.Offset(), reader.Err()
}

func (p *PartialOrder) decode(reader *codec.Reader) {
	p.Order.decode(reader)
	p.decodeProof(reader)
}

// AppendWithStates appends p together with the states of some of its inputs,
// given in input order. A state replaces the input with the same ID, whose
// fields it determines, which saves 80 bytes per input.
func (p *PartialOrder) AppendWithStates(buffer []byte, states []State) []byte {
	buffer = codec.AppendCount(p.Header.AppendTo(buffer), len(p.Items))
	for itemIndex := range p.Items {
		item := &p.Items[itemIndex]
		buffer = item.appendPrefix(buffer)
		if len(item.mergedShares) > 0 {
			buffer, states = item.appendMergeInputs(buffer, states)
			continue
		}
		for index := range item.Inputs {
			hasState := len(states) > 0 && states[0].ID == item.Inputs[index].ID
			buffer = codec.AppendBool(buffer, hasState)
			if hasState {
				buffer, states = states[0].AppendTo(buffer), states[1:]
			} else {
				buffer = item.Inputs[index].appendTo(buffer)
			}
		}
	}
	return p.appendProof(buffer)
}

// DecodeWithStates is DecodeAt for the output of AppendWithStates. It also returns the
// states, reusing the memory of states. Each matches its input, except that the input's
// Digest stays zero unless hashesStates is true: only the order ID depends on it.
func (p *PartialOrder) DecodeWithStates(encoded []byte, offset int, states []State, hashesStates bool) (decoded []State, end int, err error) {
	reader := new(codec.NewReaderAt(encoded, offset))
	states = states[:0]
	p.Header.decode(reader)
	p.Items = codec.Resize(p.Items, reader.ReadCount("item", MaxInputs))
	for itemIndex := range p.Items {
		item := &p.Items[itemIndex]
		item.decodePrefix(reader)
		if len(item.mergedShares) > 0 {
			item.decodeMergeInputs(reader, &states, hashesStates)
			continue
		}
		for index := range item.Inputs {
			if reader.ReadBool() {
				states = item.Inputs[index].decodeFromState(reader, states, hashesStates)
			} else {
				item.Inputs[index].decode(reader)
			}
		}
	}
	p.decodeProof(reader)
	return states, reader.Offset(), reader.Err()
}

func (p *PartialOrder) appendProof(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, p.OmittedCount)
	if p.IsComplete() {
		return buffer
	}
	for _, index := range p.Indexes {
		buffer = codec.AppendCount(buffer, index)
	}
	return codec.AppendHashes(buffer, p.Proof)
}

func (p *PartialOrder) decodeProof(reader *codec.Reader) {
	p.OmittedCount = int(reader.ReadBounded("item index", MaxInputs-1))
	p.Indexes, p.Proof = p.Indexes[:0], p.Proof[:0]
	if p.IsComplete() {
		return
	}
	for range p.Items {
		p.Indexes = append(p.Indexes, int(reader.ReadBounded("item index", MaxInputs-1)))
	}
	p.Proof = reader.ReadHashes(p.Proof, "proof hash", p.OmittedCount)
}

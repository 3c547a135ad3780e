package receipt

import (
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/label"
)

// Input names the exact state that an order consumes.
type Input struct {
	Source label.LedgerID `json:"source"`
	ID     ID             `json:"id"`
	Digest Digest         `json:"digest"`
	Owner  PublicKey      `json:"owner"`
	// Authorization is nil for RuleOwner.
	Authorization *Authorization `json:"authorization,omitempty"`
}

// Matches reports whether state has the input's digest, ID, owner and controller.
func (i *Input) Matches(state *State) bool {
	return i.Source == state.Controller && i.ID == state.ID && i.Owner == state.Owner && i.Digest == state.Digest()
}

func (i *Input) appendTo(buffer []byte) []byte {
	buffer = append(append(buffer, byte(i.Source)), i.ID[:]...)
	return append(append(buffer, i.Digest[:]...), i.Owner[:]...)
}

func (i *Input) decode(reader *codec.Reader) {
	i.Source = label.LedgerID(reader.ReadUint8())
	reader.ReadInto(i.ID[:])
	reader.ReadInto(i.Digest[:])
	reader.ReadInto(i.Owner[:])
}

// decodeFromState appends the state that stands for i to states. Digest stays zero unless hashesState is true.
func (i *Input) decodeFromState(reader *codec.Reader, states []State, hashesState bool) []State {
	states = codec.Resize(states, len(states)+1)
	state := &states[len(states)-1]
	state.decode(reader)
	i.Source, i.Digest = state.Controller, Digest{}
	i.ID = state.ID
	i.Owner = state.Owner
	if hashesState {
		i.Digest = state.Digest()
	}
	return states
}

// Output is one part of a Split.
type Output struct {
	Owner   PublicKey `json:"owner"`
	Backing Backing   `json:"backing"`
}

// ItemType selects what an Item does with its inputs.
type ItemType uint8

// The item types.
const (
	// Transfer gives one input to Item.Owner under the same ID.
	Transfer ItemType = iota + 1
	// Merge sums two or more inputs of one kind into a new receipt of Item.Owner.
	Merge
	// Split divides one input into the new receipts Item.Outputs.
	Split
)

// String returns the lower-case name of t.
func (t ItemType) String() string {
	if t < Transfer || t > Split {
		return fmt.Sprintf("ItemType(%d)", uint8(t))
	}
	return [...]string{Transfer: "transfer", Merge: "merge", Split: "split"}[t]
}

// Item is one operation of an order.
type Item struct {
	Type   ItemType
	Inputs []Input
	// Owner is the owner of the output of a Transfer or Merge. It is zero in a Split.
	Owner PublicKey
	// Outputs is empty except in a Split.
	Outputs []Output
	// Terms is nil, or has the lock or the freeze that a Transfer sets.
	Terms *Terms
	// mergedShares is the result of appendMergedShares in a Merge, unless an earlier release has signed it. Order.SetIssuers sets it.
	mergedShares []byte
	// inputProof is empty unless the order IsAbbreviated.
	inputProof []merkle.Hash
}

// These flags share the byte of the type.
const (
	// extendedItemFlag marks an item with Terms or an Authorization.
	extendedItemFlag = 0x80
	mergedSharesFlag = 0x40
)

func (i *Item) isExtended() bool {
	return i.Terms != nil || slices.ContainsFunc(i.Inputs, func(input Input) bool { return input.Authorization != nil })
}

// keepsOwner reports whether i is a Split whose outputs all have the owner of its input.
func (i *Item) keepsOwner() bool {
	return i.Type == Split && !slices.ContainsFunc(i.Outputs, func(output Output) bool { return output.Owner != i.Inputs[0].Owner })
}

// keepsSharesWhole reports whether no issuer backs two outputs.
func (i *Item) keepsSharesWhole() bool {
	var seen label.Set
	for index := range i.Outputs {
		issuers := i.Outputs[index].Backing.Issuers()
		if seen.Intersects(issuers) {
			return false
		}
		seen = seen.Union(issuers)
	}
	return true
}

// NewTransfer returns the item that gives state to owner.
func NewTransfer(state *State, owner PublicKey) Item {
	return Item{Type: Transfer, Inputs: []Input{state.AsInput()}, Owner: owner}
}

// NewMerge returns the item that merges states into one receipt of owner.
func NewMerge(states []State, owner PublicKey) Item {
	item := Item{Type: Merge, Inputs: make([]Input, len(states)), Owner: owner}
	for index := range states {
		item.Inputs[index] = states[index].AsInput()
	}
	return item
}

// NewSplit returns the item that divides state into outputs.
func NewSplit(state *State, outputs []Output) Item {
	return Item{Type: Split, Inputs: []Input{state.AsInput()}, Outputs: outputs}
}

// OutputCount returns the number of states that the item produces.
func (i *Item) OutputCount() int {
	if i.Type == Split {
		return len(i.Outputs)
	}
	return 1
}

func (i *Item) validate(ledgerCount int) error {
	inputCount, outputCount := len(i.Inputs), len(i.Outputs)
	switch {
	case i.Type < Transfer || i.Type > Split:
		return fmt.Errorf("item type is %d, expected 1 to 3", i.Type)
	case i.Type == Merge && inputCount < 2:
		return fmt.Errorf("merge has %d inputs, expected at least 2", inputCount)
	case i.Type != Merge && inputCount != 1:
		return fmt.Errorf("%v has %d inputs, expected 1", i.Type, inputCount)
	case (i.Type == Split) != (outputCount > 0):
		return fmt.Errorf("%v lists %d outputs; a split lists at least 1 and other items none", i.Type, outputCount)
	}
	for index := range i.Inputs {
		if source := i.Inputs[index].Source; int(source) >= ledgerCount {
			return fmt.Errorf("input %d: source is %d, expected less than %d", index, source, ledgerCount)
		}
		if err := i.Inputs[index].Authorization.validate(); err != nil {
			return fmt.Errorf("input %d: %w", index, err)
		}
	}
	for index := range i.Outputs {
		if err := i.Outputs[index].Backing.validate(ledgerCount); err != nil {
			return fmt.Errorf("output %d: %w", index, err)
		}
	}
	return i.Terms.validate()
}

func (i *Item) computeLeafHash() merkle.Hash {
	if len(i.mergedShares) > 0 {
		return i.computeMergeHash()
	}
	if i.Type != Transfer {
		// A larger stack buffer keeps a ten-way merge or split off the heap.
		return hashing.Sum256(i.AppendTo(append(make([]byte, 0, 1<<10), preimage.ItemTag...)))
	}
	return hashing.Sum256(i.AppendTo(append(make([]byte, 0, preimage.BufferSize), preimage.ItemTag...)))
}

// AppendTo appends the canonical encoding of i.
func (i *Item) AppendTo(buffer []byte) []byte {
	buffer = i.appendPrefix(buffer)
	if len(i.mergedShares) > 0 {
		buffer, _ = i.appendMergeInputs(buffer, nil)
		return buffer
	}
	for index := range i.Inputs {
		buffer = i.Inputs[index].appendTo(buffer)
	}
	return buffer
}

// decode reads the canonical encoding into i, reusing its slices.
func (i *Item) decode(reader *codec.Reader) {
	i.decodePrefix(reader)
	if len(i.mergedShares) > 0 {
		i.decodeMergeInputs(reader, nil, false)
		return
	}
	for index := range i.Inputs {
		i.Inputs[index].decode(reader)
	}
}

// appendPrefix appends everything except the inputs' fields.
func (i *Item) appendPrefix(buffer []byte) []byte {
	typeAndFlags := byte(i.Type)
	if len(i.mergedShares) > 0 {
		typeAndFlags |= mergedSharesFlag
	}
	if i.isExtended() {
		buffer = i.Terms.appendTo(codec.AppendCount(append(buffer, typeAndFlags|extendedItemFlag), len(i.Inputs)))
		for index := range i.Inputs {
			buffer = i.Inputs[index].Authorization.appendTo(buffer)
		}
	} else {
		buffer = codec.AppendCount(append(buffer, typeAndFlags), len(i.Inputs))
	}
	if len(i.mergedShares) > 0 {
		buffer = i.appendInputOutline(codec.AppendBytes(buffer, i.mergedShares))
	}
	if i.Type != Split {
		return append(buffer, i.Owner[:]...)
	}
	buffer = codec.AppendCount(buffer, len(i.Outputs))
	for index := range i.Outputs {
		output := &i.Outputs[index]
		buffer = output.Backing.AppendTo(append(buffer, output.Owner[:]...))
	}
	return buffer
}

func (i *Item) decodeExtension(reader *codec.Reader) {
	i.Terms = decodeTerms(reader)
	for index := range i.Inputs {
		i.Inputs[index].Authorization = decodeAuthorization(reader)
	}
	if !i.isExtended() {
		reader.Failf("the item's terms and authorizations are present but empty")
	}
}

func (i *Item) decodePrefix(reader *codec.Reader) {
	typeAndFlags := reader.ReadUint8()
	i.Type, i.Terms, i.mergedShares = ItemType(typeAndFlags&^(extendedItemFlag|mergedSharesFlag)), nil, i.mergedShares[:0]
	i.Inputs = codec.Resize(i.Inputs, reader.ReadCount("input", MaxInputs))
	for index := range i.Inputs {
		i.Inputs[index].Authorization = nil
	}
	if typeAndFlags&extendedItemFlag != 0 {
		i.decodeExtension(reader)
	}
	if typeAndFlags&mergedSharesFlag != 0 {
		i.mergedShares = append(i.mergedShares, reader.ReadFixed(reader.ReadCount("merged share byte", maxMergedSharesSize))...)
		if len(i.mergedShares) == 0 {
			reader.Failf("the item's merged shares are present but empty")
		}
		i.decodeInputOutline(reader)
	}
	i.Owner, i.Outputs, i.inputProof = PublicKey{}, i.Outputs[:0], i.inputProof[:0]
	if i.Type != Split {
		reader.ReadInto(i.Owner[:])
		return
	}
	i.Outputs = codec.Resize(i.Outputs, reader.ReadCount("output", MaxOutputs))
	for index := range i.Outputs {
		reader.ReadInto(i.Outputs[index].Owner[:])
		i.Outputs[index].Backing.decode(reader)
	}
}

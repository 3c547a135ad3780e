package receipt

import (
	"iter"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/internal/common/preimage"
	"github.com/tevora-clearing/tessera/label"
)

// If each source of a Merge got and exported every input, its cost would be quadratic. So a Merge with mergedShares lists only its
// inputs' sources and owners in its prefix, and commits to their IDs and digests by a Merkle root. In an abbreviated order those of
// other sources are zero, and Item.inputProof stands for them. The first input's source always has the whole order, and exports that.

// inputForm precedes each input of such a Merge in its encoding.
type inputForm byte

const (
	inputWithDigest inputForm = iota
	inputWithState
	inputOmitted
)

// IsAbbreviated reports whether o is a Merge of which some inputs have a zero ID and Digest. Its order ID is that of the whole order.
func (o *Order) IsAbbreviated() bool { return len(o.Items) > 0 && len(o.Items[0].inputProof) > 0 }

// IsWholeFor reports whether o has all that source needs to export it.
func (o *Order) IsWholeFor(source label.LedgerID) bool {
	if !o.IsAbbreviated() {
		return true
	}
	inputs := o.Items[0].Inputs
	return inputs[0].Source != source && !slices.ContainsFunc(inputs, func(input Input) bool { return input.Source == source && input.ID == ID{} })
}

// IterateAbbreviations yields each source for which the valid order o has a shorter form, and that form, which is valid until the next one.
func (o *Order) IterateAbbreviations() iter.Seq2[label.LedgerID, *Order] {
	return func(yield func(label.LedgerID, *Order) bool) {
		if len(o.Items) != 1 || len(o.Items[0].mergedShares) == 0 || o.IsAbbreviated() {
			return
		}
		inputs := o.Items[0].Inputs
		sources := o.Sources().Subtract(label.NewSet(inputs[0].Source))
		if sources.IsEmpty() || slices.ContainsFunc(inputs, func(input Input) bool { return input.ID == ID{} }) {
			return
		}
		leaves, indexes := o.Items[0].appendInputLeaves(make([]merkle.Hash, 0, inlineInputCount), make([]int, 0, inlineInputCount))
		tree, abbreviated := merkle.NewTree(leaves), &Order{Header: o.Header, Items: slices.Clone(o.Items)}
		item := &abbreviated.Items[0]
		item.Inputs, item.inputProof = slices.Clone(inputs), nil
		for source := range sources.All() {
			indexes = indexes[:0]
			for index := range inputs {
				if input := &item.Inputs[index]; input.Source == source {
					*input, indexes = inputs[index], append(indexes, index)
				} else {
					input.ID, input.Digest = ID{}, Digest{}
				}
			}
			item.inputProof = tree.AppendSubsetProof(item.inputProof[:0], indexes)
			if !yield(source, abbreviated) {
				return
			}
		}
	}
}

// inlineInputCount is the number of inputs that are hashed without a heap allocation.
const inlineInputCount = 16

// isInputOmitted is false for a zero ID in a whole item, since a dishonest issuer can invent a receipt with it.
func (i *Item) isInputOmitted(index int) bool {
	return len(i.inputProof) > 0 && i.Inputs[index].ID == ID{}
}

// appendInputLeaves appends the hash and the index of each input that is not omitted.
func (i *Item) appendInputLeaves(leaves []merkle.Hash, indexes []int) ([]merkle.Hash, []int) {
	for index := range i.Inputs {
		if input := &i.Inputs[index]; !i.isInputOmitted(index) {
			leaf := append(append(append(make([]byte, 0, 64), preimage.InputTag...), input.ID[:]...), input.Digest[:]...)
			leaves, indexes = append(leaves, hashing.Sum256(leaf)), append(indexes, index)
		}
	}
	return leaves, indexes
}

func (i *Item) computeMergeHash() merkle.Hash {
	leaves, indexes := i.appendInputLeaves(make([]merkle.Hash, 0, inlineInputCount), make([]int, 0, inlineInputCount))
	var root merkle.Hash
	if len(i.inputProof) == 0 {
		root = merkle.ComputeRoot(leaves)
	} else {
		root, _ = merkle.ComputeRootFromSubset(leaves, indexes, len(i.Inputs), i.inputProof) // Decoding derives the proof's length from indexes.
	}
	return hashing.Sum256(append(i.appendPrefix(append(make([]byte, 0, 2*preimage.BufferSize), preimage.ItemTag...)), root[:]...))
}

// appendInputOutline appends the source of each input, then each run of inputs with one owner.
func (i *Item) appendInputOutline(buffer []byte) []byte {
	for index := range i.Inputs {
		buffer = append(buffer, byte(i.Inputs[index].Source))
	}
	for start, end := 0, 1; start < len(i.Inputs); end++ {
		if owner := &i.Inputs[start].Owner; end == len(i.Inputs) || i.Inputs[end].Owner != *owner {
			buffer, start = append(codec.AppendCount(buffer, end-start-1), owner[:]...), end
		}
	}
	return buffer
}

func (i *Item) decodeInputOutline(reader *codec.Reader) {
	for index, source := range reader.ReadFixed(len(i.Inputs)) {
		i.Inputs[index].Source = label.LedgerID(source)
	}
	for start := 0; start < len(i.Inputs) && reader.Err() == nil; {
		end := start + 1 + int(reader.ReadBounded("repetition of an owner", uint64(len(i.Inputs)-start-1)))
		var owner PublicKey
		reader.ReadInto(owner[:])
		if start > 0 && owner == i.Inputs[start-1].Owner {
			reader.Failf("input %d repeats the previous owner", start)
		}
		for ; start < end; start++ {
			i.Inputs[start].Owner = owner
		}
	}
}

// appendMergeInputs follows the prefix. It returns the states that belong to no input of i.
func (i *Item) appendMergeInputs(buffer []byte, states []State) (_ []byte, remaining []State) {
	for index := range i.Inputs {
		switch input := &i.Inputs[index]; {
		case i.isInputOmitted(index):
			buffer = append(buffer, byte(inputOmitted))
		case len(states) > 0 && states[0].ID == input.ID:
			buffer, states = states[0].AppendTo(append(buffer, byte(inputWithState))), states[1:]
		default:
			buffer = append(append(append(buffer, byte(inputWithDigest)), input.ID[:]...), input.Digest[:]...)
		}
	}
	for index := range i.inputProof {
		buffer = append(buffer, i.inputProof[index][:]...)
	}
	return buffer, states
}

// decodeMergeInputs follows decodePrefix. It appends each state to *states, which is nil if the encoding must have none.
func (i *Item) decodeMergeInputs(reader *codec.Reader, states *[]State, hashesStates bool) {
	included, hasZeroID := make([]int, 0, inlineInputCount), false
	for index := range i.Inputs {
		input := &i.Inputs[index]
		input.ID, input.Digest = ID{}, Digest{}
		switch form := inputForm(reader.ReadUint8()); {
		case form == inputOmitted:
			continue
		case form == inputWithDigest:
			reader.ReadInto(input.ID[:])
			reader.ReadInto(input.Digest[:])
		case form == inputWithState && states != nil:
			source, owner := input.Source, input.Owner
			*states = input.decodeFromState(reader, *states, hashesStates)
			if input.Source != source || input.Owner != owner {
				reader.Failf("the state of input %d has another controller or owner than the merge lists", index)
			}
		default:
			reader.Failf("input %d has the form %d", index, form)
		}
		included, hasZeroID = append(included, index), hasZeroID || input.ID == ID{}
	}
	if len(included) == len(i.Inputs) {
		return
	}
	if len(included) == 0 || hasZeroID {
		reader.Failf("an abbreviated merge has %d inputs, expected at least 1 and none with a zero ID", len(included))
	}
	i.inputProof = codec.Resize(i.inputProof, merkle.CountSubsetProof(included, len(i.Inputs)))
	for index := range i.inputProof {
		reader.ReadInto(i.inputProof[index][:])
	}
}

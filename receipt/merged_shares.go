package receipt

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
)

// An issuer sees only the inputs of a Merge that carry its backing. So that it can register the whole output, the signed
// item declares the output's backing, and the first input of each issuer. Each issuer checks its own share, and the destination all.

// maxMergedSharesSize bounds Item.mergedShares.
const maxMergedSharesSize = 2 + label.MaxLedgers*(1+binary.MaxVarintLen64+2)

// appendMergedShares appends the backing of the merge of states, then the index of each issuer's first state.
func appendMergedShares(buffer []byte, merged Backing, states []State) []byte {
	var firstIndexes [label.MaxLedgers]uint16
	for index := range slices.Backward(states) {
		for _, share := range states[index].Backing {
			firstIndexes[share.Issuer] = uint16(index)
		}
	}
	buffer = merged.AppendTo(buffer)
	for _, share := range merged {
		buffer = codec.AppendCount(buffer, int(firstIndexes[share.Issuer]))
	}
	return buffer
}

// declareMergedShares takes the states of all the inputs.
func (o *Order) declareMergedShares(states []State) {
	for index := range o.Items {
		item := &o.Items[index]
		inputCount := min(len(item.Inputs), len(states))
		if item.Type == Merge && inputCount > 0 {
			merged := State{Kind: states[0].Kind, Backing: make(Backing, 0, 16)}
			if applyMerge(&merged, states[:inputCount]) != nil {
				// Every issuer declines a merge that declares no share. With the sum so far, a dishonest destination could have some register it.
				merged.Backing = nil
			}
			item.mergedShares = appendMergedShares(make([]byte, 0, 8*len(merged.Backing)), merged.Backing, states[:inputCount])
		}
		states = states[inputCount:]
	}
}

func (i *Item) checkMergedShares(merged Backing, states []State) error {
	if len(i.mergedShares) > 0 && !bytes.Equal(i.mergedShares, appendMergedShares(make([]byte, 0, 128), merged, states)) {
		return fmt.Errorf("%w: the merge does not declare the backing %v of its inputs; call SetIssuers after the last change to them", ErrNotConserved, slices.Clone(merged))
	}
	return nil
}

// DecodeMergedBacking returns the backing that a Merge declares for its output, in the memory of buffer, and the
// index of the first input with the backing of issuer. It fails if the declaration is malformed or omits issuer.
func (i *Item) DecodeMergedBacking(buffer Backing, issuer label.LedgerID) (merged Backing, firstInput int, err error) {
	reader := codec.NewReader(i.mergedShares)
	merged, firstInput = buffer, -1
	merged.decode(&reader)
	for _, share := range merged {
		if index := reader.ReadBounded("input index", MaxInputs-1); share.Issuer == issuer {
			firstInput = int(index)
		}
	}
	err = reader.Finish()
	if err == nil {
		err = merged.validate(label.MaxLedgers)
	}
	if err == nil && firstInput < 0 {
		err = fmt.Errorf("%w: the merge declares no share of issuer %d", ErrNotConserved, issuer)
	}
	return merged, firstInput, err
}

package receipt

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
)

// MaxInputVersion is the highest version that an input may have. The range
// above it is reserved for restorations, so that they never overflow.
const MaxInputVersion uint64 = 1<<63 - 1

// Errors of ApplyItem, besides ErrMalformedOrder, ErrMalformedState and ErrUnauthorized.
var (
	ErrStateMismatch = errors.New("state does not match the input")
	ErrKindMismatch  = errors.New("merged receipts differ in kind")
	ErrNotConserved  = errors.New("backing is not conserved")
	ErrOverflow      = errors.New("integer overflow")
)

// ApplyItem checks that states match the inputs of item, which is at itemIndex
// in the order orderID, and appends the item's output states to outputs. It
// reuses the Backing slices in the spare capacity of outputs, and the appended
// states share only their Terms with the arguments. On error it appends nothing.
func ApplyItem(outputs []State, orderID OrderID, header *OrderHeader, itemIndex int, item *Item, states []State) ([]State, error) {
	if err := checkInputs(header, item, states); err != nil {
		return outputs, err
	}
	for index := range states {
		if !item.Inputs[index].Matches(&states[index]) {
			return outputs, fmt.Errorf("%w: receipt %v", ErrStateMismatch, item.Inputs[index].ID)
		}
	}
	return produceOutputs(outputs, orderID, header, itemIndex, item, states, nil)
}

// ApplyDecodedItem is ApplyItem for states that DecodeWithStates returned with
// item. They match its inputs by construction, so it does not hash them again.
func ApplyDecodedItem(outputs []State, orderID OrderID, header *OrderHeader, itemIndex int, item *Item, states []State) ([]State, error) {
	if err := checkInputs(header, item, states); err != nil {
		return outputs, err
	}
	return produceOutputs(outputs, orderID, header, itemIndex, item, states, nil)
}

// ApplyItemForIssuer is ApplyDecodedItem for an issuer of one of states. It appends only the outputs that carry its backing.
func ApplyItemForIssuer(outputs []State, orderID OrderID, header *OrderHeader, itemIndex int, item *Item, states []State, issuer label.LedgerID) ([]State, error) {
	if err := checkInputs(header, item, states); err != nil {
		return outputs, err
	}
	return produceOutputs(outputs, orderID, header, itemIndex, item, states, &issuer)
}

// produceOutputs omits the outputs of a Split that lack the backing of issuer, unless that is nil.
func produceOutputs(outputs []State, orderID OrderID, header *OrderHeader, itemIndex int, item *Item, states []State, issuer *label.LedgerID) ([]State, error) {
	if item.Type == Split {
		if err := checkSplit(item.Outputs, &states[0]); err != nil {
			return outputs, err
		}
	}
	start, terms := len(outputs), computeOutputTerms(item, &states[0])
	for index := range item.OutputCount() {
		if item.Type == Split && issuer != nil && !item.Outputs[index].Backing.Contains(*issuer) {
			continue
		}
		// A literal would be built on the stack and then copied.
		outputs = codec.Resize(outputs, len(outputs)+1)
		output := &outputs[len(outputs)-1]
		output.Version, output.Kind, output.Backing, output.Controller = 0, states[0].Kind, output.Backing[:0], header.Destination
		output.Owner = item.Owner
		output.Origin, output.Terms = orderID.Origin(), terms
		switch item.Type {
		case Transfer:
			output.ID, output.Version = states[0].ID, states[0].Version+1
			output.Backing = append(output.Backing, states[0].Backing...)
			continue
		case Merge:
			err := applyMerge(output, states)
			if err == nil {
				err = item.checkMergedShares(output.Backing, states)
			}
			if err != nil {
				return outputs[:start], err
			}
		case Split:
			output.Owner, output.Backing = item.Outputs[index].Owner, append(output.Backing, item.Outputs[index].Backing...)
		}
		output.ID = item.DeriveOutputID(orderID, header, Position{Item: itemIndex, Index: index})
	}
	return outputs, nil
}

// ApplyOrder returns the outputs of all items of order, given the states of all its inputs in order.
func ApplyOrder(orderID OrderID, order *Order, states []State) ([]State, error) {
	if inputCount := order.InputCount(); len(states) != inputCount {
		return nil, fmt.Errorf("%w: %d states for %d inputs", ErrStateMismatch, len(states), inputCount)
	}
	outputs := make([]State, 0, len(order.Items))
	for index := range order.Items {
		item := &order.Items[index]
		var err error
		outputs, err = ApplyItem(outputs, orderID, &order.Header, index, item, states[:len(item.Inputs)])
		if err != nil {
			return nil, fmt.Errorf("item %d: %w", index, err)
		}
		states = states[len(item.Inputs):]
	}
	return outputs, nil
}

func checkInputs(header *OrderHeader, item *Item, states []State) error {
	if err := item.validate(label.MaxLedgers); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformedOrder, err)
	}
	if len(states) != len(item.Inputs) {
		return fmt.Errorf("%w: %d states for %d inputs", ErrStateMismatch, len(states), len(item.Inputs))
	}
	for index := range states {
		state := &states[index]
		if err := state.Validate(label.MaxLedgers); err != nil {
			return err
		}
		if state.Version > MaxInputVersion {
			return fmt.Errorf("%w: version of receipt %v is %d, limit is %d", ErrOverflow, state.ID, state.Version, MaxInputVersion)
		}
		if err := CheckAuthorization(header, item, index, state); err != nil {
			return err
		}
	}
	return nil
}

func applyMerge(merged *State, states []State) error {
	var total, carry uint64
	for stateIndex := range states {
		state := &states[stateIndex]
		if state.Kind != merged.Kind {
			return fmt.Errorf("%w: receipt %v is %q, expected %q", ErrKindMismatch, state.ID, state.Kind, merged.Kind)
		}
		// No share can overflow unless the total does.
		total, carry = bits.Add64(total, state.Backing.Total(), 0)
		if carry != 0 {
			return fmt.Errorf("%w: merged quantity exceeds 64 bits", ErrOverflow)
		}
		for _, share := range state.Backing {
			if index, found := merged.Backing.findShare(share.Issuer); found {
				merged.Backing[index].Quantity += share.Quantity
			} else {
				merged.Backing = slices.Insert(merged.Backing, index, share)
			}
		}
	}
	return nil
}

func checkSplit(outputs []Output, state *State) error {
	remainder := append(make(Backing, 0, 16), state.Backing...)
	for outputIndex := range outputs {
		output := &outputs[outputIndex]
		for _, share := range output.Backing {
			index, found := remainder.findShare(share.Issuer)
			if !found || share.Quantity > remainder[index].Quantity {
				return fmt.Errorf("%w: outputs exceed the share of issuer %d in receipt %v", ErrNotConserved, share.Issuer, state.ID)
			}
			remainder[index].Quantity -= share.Quantity
		}
	}
	if unassigned := remainder.Total(); unassigned != 0 {
		return fmt.Errorf("%w: outputs omit the quantity %d of receipt %v", ErrNotConserved, unassigned, state.ID)
	}
	return nil
}

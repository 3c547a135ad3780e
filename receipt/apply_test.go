package receipt_test

import (
	"errors"
	"maps"
	"math"
	"testing"

	"pgregory.net/rapid"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const ledgerCount = 6

var network = receipt.NetworkID{1}

func newState(number int, backing ...receipt.Share) receipt.State {
	if len(backing) == 0 {
		backing = receipt.Backing{{Issuer: 1, Quantity: 10}}
	}
	id := receipt.DeriveID(receipt.OrderID{}, receipt.Position{Item: number})
	return receipt.State{ID: id, Kind: "copper/A", Backing: backing, Owner: receipt.PublicKey{7}, Controller: 2}
}

// drawOrder returns a valid order of random items and the states of its inputs.
func drawOrder(t *rapid.T) (order receipt.Order, states []receipt.State) {
	drawStates := func(count int) []receipt.State {
		for range count {
			var backing receipt.Backing
			for issuer := range label.NewBitmapSet(rapid.Uint64Range(1, 1<<ledgerCount-1).Draw(t, "issuers")).All() {
				backing = append(backing, receipt.Share{Issuer: issuer, Quantity: rapid.Uint64Range(4, 1<<58).Draw(t, "quantity")})
			}
			states = append(states, newState(len(states), backing...))
		}
		return states[len(states)-count:]
	}
	order.Header = receipt.OrderHeader{Reference: "trade 7", Destination: 3, Deadline: 1e15, Trusted: label.NewSet(1, 3)}
	for range rapid.IntRange(1, 7).Draw(t, "itemCount") {
		switch receipt.ItemType(rapid.IntRange(1, 3).Draw(t, "type")) {
		case receipt.Transfer:
			order.Items = append(order.Items, receipt.NewTransfer(&drawStates(1)[0], receipt.PublicKey{8}))
		case receipt.Merge:
			order.Items = append(order.Items, receipt.NewMerge(drawStates(rapid.IntRange(2, 10).Draw(t, "inputCount")), receipt.PublicKey{8}))
		case receipt.Split:
			state := &drawStates(1)[0]
			parts, err := state.Backing.Divide(rapid.SliceOfN(rapid.Uint64Range(1, state.Backing.Total()/4), 0, 4).Draw(t, "quantities"))
			if err != nil {
				t.Fatal(err)
			}
			var outputs []receipt.Output
			for _, part := range parts {
				outputs = append(outputs, receipt.Output{Owner: receipt.PublicKey{8}, Backing: part})
			}
			order.Items = append(order.Items, receipt.NewSplit(state, outputs))
		}
	}
	return order, states
}

func sumByIssuer(states []receipt.State) map[label.LedgerID]uint64 {
	totals := map[label.LedgerID]uint64{}
	for _, state := range states {
		for _, share := range state.Backing {
			totals[share.Issuer] += share.Quantity
		}
	}
	return totals
}

func TestOrdersConserveBacking(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		order, states := drawOrder(t)
		outputs, err := receipt.ApplyOrder(order.ComputeID(network), &order, states)
		err = errors.Join(err, order.Validate(ledgerCount))
		if err != nil {
			t.Fatal(err)
		}
		if consumed, produced := sumByIssuer(states), sumByIssuer(outputs); !maps.Equal(consumed, produced) {
			t.Fatalf("inputs hold %v, outputs hold %v", consumed, produced)
		}
		seen := map[receipt.ID]bool{}
		for _, output := range outputs {
			if err := output.Validate(ledgerCount); err != nil || seen[output.ID] || output.Controller != 3 || output.Owner != (receipt.PublicKey{8}) {
				t.Fatalf("output %+v is invalid, repeated or misdirected: %v", output, err)
			}
			seen[output.ID] = true
		}
	})
}

func TestApplyItemRejectsInvalidItems(t *testing.T) {
	valid, huge, zinc, old, empty := newState(0), newState(1, receipt.Share{Issuer: 2, Quantity: math.MaxUint64}), newState(2), newState(3), newState(4)
	zinc.Kind, old.Version, empty.Backing = "zinc/SHG", 1<<63, nil
	editInput := func(edit func(*receipt.Input)) receipt.Item {
		item := receipt.NewTransfer(&valid, valid.Owner)
		edit(&item.Inputs[0])
		return item
	}
	newSplit := func(issuer label.LedgerID, quantities ...uint64) receipt.Item {
		item := receipt.NewSplit(&valid, nil)
		for _, quantity := range quantities {
			item.Outputs = append(item.Outputs, receipt.Output{Backing: receipt.Backing{{Issuer: issuer, Quantity: quantity}}})
		}
		return item
	}
	assertError := func(name string, expected error, item receipt.Item, states ...receipt.State) {
		if outputs, err := receipt.ApplyItem(nil, receipt.OrderID{}, &receipt.OrderHeader{}, 0, &item, states); !errors.Is(err, expected) || len(outputs) > 0 {
			t.Errorf("%s: %d outputs and error %v, expected %v", name, len(outputs), err, expected)
		}
	}
	assertError("digest matches, ID differs", receipt.ErrStateMismatch, editInput(func(input *receipt.Input) { input.ID[0]++ }), valid)
	assertError("digest matches, owner differs", receipt.ErrStateMismatch, editInput(func(input *receipt.Input) { input.Owner[0]++ }), valid)
	assertError("digest matches, source differs", receipt.ErrStateMismatch, editInput(func(input *receipt.Input) { input.Source++ }), valid)
	assertError("digest differs", receipt.ErrStateMismatch, editInput(func(input *receipt.Input) { input.Digest[0]++ }), valid)
	assertError("missing state", receipt.ErrStateMismatch, newSplit(1, 10))
	assertError("version limit", receipt.ErrOverflow, receipt.NewTransfer(&old, old.Owner), old)
	assertError("empty backing", receipt.ErrMalformedState, receipt.NewTransfer(&empty, empty.Owner), empty)
	assertError("merge overflows", receipt.ErrOverflow, receipt.NewMerge([]receipt.State{valid, huge}, valid.Owner), valid, huge)
	assertError("merge of two kinds", receipt.ErrKindMismatch, receipt.NewMerge([]receipt.State{valid, zinc}, valid.Owner), valid, zinc)
	assertError("split loses quantity", receipt.ErrNotConserved, newSplit(1, 4, 5), valid)
	assertError("split gains quantity", receipt.ErrNotConserved, newSplit(1, 6, 5), valid)
	assertError("split sum wraps", receipt.ErrNotConserved, newSplit(1, math.MaxUint64, 11), valid)
	assertError("split changes issuer", receipt.ErrNotConserved, newSplit(2, 10), valid)
	assertError("split has a zero output", receipt.ErrMalformedOrder, newSplit(1, 10, 0), valid)
}

func TestTransferPathDoesNotAllocate(t *testing.T) {
	states := []receipt.State{newState(0)}
	order := receipt.PartialOrder{Order: receipt.Order{
		Header: receipt.OrderHeader{Mode: receipt.ModeFast}, Items: []receipt.Item{receipt.NewTransfer(&states[0], receipt.PublicKey{8})},
	}}
	encoded := order.AppendWithStates(nil, states)
	var outputs []receipt.State
	allocationCount := testing.AllocsPerRun(100, func() {
		states, _ = decodeWithStates(&order, encoded, states)
		id, _ := order.ComputeID(network)
		outputs, _ = receipt.ApplyItem(outputs[:0], id, &order.Header, 0, &order.Items[0], states)
		if order.Validate(ledgerCount) != nil || outputs[0].ID != states[0].ID || outputs[0].Version != 1 {
			t.Fatal("the transfer is invalid or has the wrong output")
		}
	})
	if allocationCount > 0 {
		t.Fatalf("decoding, validating and applying a transfer allocates %v times", allocationCount)
	}
}

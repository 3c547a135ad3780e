package receipt_test

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/receipt"
)

func newBasket(itemCount int) receipt.Order {
	order := receipt.Order{Header: receipt.OrderHeader{Deadline: 1e15, Mode: receipt.ModeFast}}
	for number := range itemCount {
		state := newState(number)
		order.Items = append(order.Items, receipt.NewTransfer(&state, state.Owner))
	}
	return order
}

func decodeWithStates(order *receipt.PartialOrder, encoded []byte, states []receipt.State) ([]receipt.State, error) {
	reader := codec.NewReader(encoded)
	states, end, decodeErr := order.DecodeWithStates(encoded, 0, states, true)
	reader.Advance(end, decodeErr)
	return states, reader.Finish()
}

func TestValidateNamesTheCause(t *testing.T) {
	if largest := newBasket(receipt.MaxInputs); largest.Validate(ledgerCount) != nil {
		t.Fatalf("an order of %d inputs is invalid", receipt.MaxInputs)
	}
	for cause, edit := range map[string]func(*receipt.Order){
		"input count is 0":       func(order *receipt.Order) { order.Items = nil },
		"input count is 1025":    func(order *receipt.Order) { *order = newBasket(receipt.MaxInputs + 1) },
		"is an input twice":      func(order *receipt.Order) { order.Items[1] = order.Items[0] },
		"destination is 6":       func(order *receipt.Order) { order.Header.Destination = ledgerCount },
		"source is 6":            func(order *receipt.Order) { order.Items[0].Inputs[0].Source = ledgerCount },
		"item type is 9":         func(order *receipt.Order) { order.Items[0].Type = 9 },
		"mode is 2":              func(order *receipt.Order) { order.Header.Mode = 2 },
		"several signing owners": func(order *receipt.Order) { order.Items[1].Inputs[0].Owner[0]++ },
		"mode is fast": func(order *receipt.Order) {
			order.Items[0] = receipt.NewMerge([]receipt.State{newState(5), newState(6)}, receipt.PublicKey{})
		},
	} {
		order := newBasket(2)
		edit(&order)
		if err := order.Validate(ledgerCount); !errors.Is(err, receipt.ErrMalformedOrder) || !strings.Contains(err.Error(), cause) {
			t.Errorf("error is %v, expected ErrMalformedOrder with %q", err, cause)
		}
	}
}

func TestOrderIDCoversEveryByteAndTheNetwork(t *testing.T) {
	for _, order := range []receipt.Order{
		newBasket(3), newAuthorizationCase(nil, receipt.RuleFreeze, "freeze and lock").order, newAuthorizationCase(nil, receipt.RuleReassign, "merge").order,
	} {
		id, encoded := order.ComputeID(network), order.AppendTo(nil)
		if id == order.ComputeID(receipt.NetworkID{2}) || id.Deadline() != order.Header.Deadline {
			t.Fatalf("order ID %v ignores the network or lacks the deadline", id)
		}
		for offset := range encoded {
			encoded[offset] ^= 1
			if modified, err := receipt.ParseOrder(encoded); err == nil && modified.ComputeID(network) == id {
				t.Errorf("order ID ignores byte %d", offset)
			}
			encoded[offset] ^= 1
		}
	}
}

func TestPartialOrderProvesItsItems(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		order, states := drawOrder(t)
		order.SetIssuers(states)
		indexes := rapid.SliceOfNDistinct(rapid.IntRange(0, len(order.Items)-1), 1, len(order.Items), rapid.ID).Draw(t, "indexes")
		slices.Sort(indexes)
		selector := receipt.ItemSelector{Order: &order}
		partial := selector.SelectItems(indexes)
		states = slices.DeleteFunc(states, func(state receipt.State) bool { return !slices.Contains(partial.Items[0].Inputs, state.AsInput()) })
		var decoded receipt.PartialOrder
		decodedStates, err := decodeWithStates(&decoded, partial.AppendWithStates(nil, states), nil)
		if err != nil || !slices.EqualFunc(states, decodedStates, func(a, b receipt.State) bool { return a.Equal(&b) }) {
			t.Fatalf("decoded states are %v with error %v, expected %v", decodedStates, err, states)
		}
		if id, err := decoded.ComputeID(network); err != nil || id != order.ComputeID(network) {
			t.Fatalf("partial order has ID %v and error %v", id, err)
		}
		for position, input := range decoded.Inputs {
			if order.Items[position.Item].Inputs[position.Index] != *input {
				t.Fatalf("input at %v differs from the complete order's", position)
			}
		}
		decoded.OmittedCount++
		if id, _ := decoded.ComputeID(network); id == order.ComputeID(network) {
			t.Fatal("order ID ignores the item count")
		}
	})
}

func FuzzDecoders(f *testing.F) {
	order, state := newBasket(3), newState(1)
	order.Items[2] = receipt.NewSplit(&state, []receipt.Output{{Backing: state.Backing}})
	partial := (&receipt.ItemSelector{Order: &order}).SelectItems([]int{1, 2})
	for _, seed := range [][]byte{state.AppendTo(nil), order.AppendTo(nil), partial.AppendWithStates(nil, []receipt.State{state, state})} {
		f.Add(seed)
	}
	for rule := range ruleSigners {
		c := newAuthorizationCase(&allTerms, rule, "freeze and lock")
		f.Add(c.states[0].AppendTo(nil))
		f.Add(c.order.AppendTo(nil))
		f.Add((&receipt.PartialOrder{Order: c.order}).AppendWithStates(nil, c.states))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if parsed, err := receipt.ParseState(encoded); err == nil && !bytes.Equal(parsed.AppendTo(nil), encoded) {
			t.Fatal("state encoding is not canonical")
		}
		if parsed, err := receipt.ParseOrder(encoded); err == nil && !bytes.Equal(parsed.AppendTo(nil), encoded) {
			t.Fatal("order encoding is not canonical")
		}
		var decoded receipt.PartialOrder
		states, err := decodeWithStates(&decoded, encoded, nil)
		if err != nil {
			return
		}
		id, _ := decoded.ComputeID(network)
		if outputs, err := receipt.ApplyOrder(id, &decoded.Order, states); err == nil && !maps.Equal(sumByIssuer(states), sumByIssuer(outputs)) {
			t.Fatal("a decoded order does not conserve backing")
		}
		if decoded.Validate(ledgerCount) == nil && !bytes.Equal(decoded.AppendWithStates(nil, states), encoded) {
			t.Fatal("partial order encoding is not canonical")
		}
	})
}

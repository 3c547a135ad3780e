package receipt_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// newMergeOrder has one input at each of sources, which is also its issuer.
func newMergeOrder(sources ...label.LedgerID) (order receipt.Order, states []receipt.State) {
	for index, source := range sources {
		state := newState(index, receipt.Share{Issuer: source, Quantity: uint64(index + 1)})
		state.Controller, state.Owner[1] = source, byte(index/3)
		states = append(states, state)
	}
	order.Items = []receipt.Item{receipt.NewMerge(states, receipt.PublicKey{9})}
	order.SetIssuers(states)
	return order, states
}

func encodeAbbreviation(order *receipt.Order, source label.LedgerID) []byte {
	for other, abbreviated := range order.IterateAbbreviations() {
		if other == source {
			return abbreviated.AppendTo(nil)
		}
	}
	return nil
}

func TestAbbreviationsKeepTheOrderID(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		order, states := newMergeOrder(rapid.SliceOfN(rapid.Map(rapid.ByteMax(ledgerCount-1), func(id byte) label.LedgerID { return label.LedgerID(id) }), 2, 40).Draw(t, "sources")...)
		id, remaining := order.ComputeID(network), order.Sources()
		for source, abbreviated := range order.IterateAbbreviations() {
			remaining.Remove(source)
			encoded := abbreviated.AppendTo(nil)
			parsed, err := receipt.ParseOrder(encoded)
			err = errors.Join(err, parsed.Validate(ledgerCount))
			if err != nil || parsed.ComputeID(network) != id || len(encoded) >= len(order.AppendTo(nil)) {
				t.Fatalf("source %d: error is %v, ID is %v and size is %d, expected ID %v in a shorter form", source, err, parsed.ComputeID(network), len(encoded), id)
			}
			for other := range order.Sources().All() {
				if parsed.IsWholeFor(other) != (other == source) {
					t.Fatalf("IsWholeFor(%d) is wrong for the abbreviation of source %d", other, source)
				}
			}
			own := slices.DeleteFunc(slices.Clone(states), func(state receipt.State) bool { return state.Controller != source })
			var exported receipt.PartialOrder
			decoded, err := decodeWithStates(&exported, (&receipt.PartialOrder{Order: parsed}).AppendWithStates(nil, own), nil)
			if err != nil || !reflect.DeepEqual(decoded, own) || exported.Order.ComputeID(network) != id {
				t.Fatalf("source %d: the form with states gives error %v and states %v, expected %v and the same ID", source, err, decoded, own)
			}
		}
		if remaining != label.NewSet(states[0].Controller) {
			t.Fatalf("sources without an abbreviation are %v, expected only the first", remaining)
		}
	})
}

func TestOrderIDCoversEveryByteOfAnAbbreviation(t *testing.T) {
	order, _ := newMergeOrder(0, 1, 2, 3, 1, 4, 5)
	for name, encoded := range map[string][]byte{"whole": order.AppendTo(nil), "abbreviated": encodeAbbreviation(&order, 1)} {
		for index := range 8 * len(encoded) {
			changed := slices.Clone(encoded)
			changed[index/8] ^= 1 << (index % 8)
			if parsed, err := receipt.ParseOrder(changed); err == nil && parsed.ComputeID(network) == order.ComputeID(network) {
				t.Errorf("%s: the ID does not depend on bit %d", name, index)
			}
		}
	}
}

// An honest source can hold an invented receipt with a zero ID, and its Export must stay valid.
func TestMergeWithZeroIDIsNotAbbreviated(t *testing.T) {
	order, _ := newMergeOrder(0, 1, 2)
	order.Items[0].Inputs[1].ID = receipt.ID{}
	parsed, err := receipt.ParseOrder(order.AppendTo(nil))
	err = errors.Join(err, parsed.Validate(ledgerCount))
	if err != nil || parsed.IsAbbreviated() || encodeAbbreviation(&order, 2) != nil {
		t.Errorf("error is %v, expected a valid order without an abbreviation", err)
	}
}

func TestAbbreviatedItemMustBeTheOnlyOne(t *testing.T) {
	order, _ := newMergeOrder(0, 1, 2)
	parsed, _ := receipt.ParseOrder(encodeAbbreviation(&order, 1))
	parsed.Items = append(parsed.Items, receipt.NewTransfer(new(newState(9)), receipt.PublicKey{9}))
	if err := parsed.Validate(ledgerCount); !errors.Is(err, receipt.ErrMalformedOrder) {
		t.Errorf("error is %v, expected ErrMalformedOrder", err)
	}
}

func TestMergeDeclaresItsBacking(t *testing.T) {
	order, states := newMergeOrder(4, 1, 4, 2)
	backing, firstInput, err := order.Items[0].DecodeMergedBacking(nil, 2)
	if expected := (receipt.Backing{{Issuer: 1, Quantity: 2}, {Issuer: 2, Quantity: 4}, {Issuer: 4, Quantity: 4}}); err != nil || firstInput != 3 || !slices.Equal(backing, expected) {
		t.Errorf("got %v, first input %d and error %v, expected %v and 3", backing, firstInput, err, expected)
	}
	if _, _, err := order.Items[0].DecodeMergedBacking(nil, 3); err == nil {
		t.Error("an issuer without a share gets no error")
	}
	other := slices.Clone(states)
	other[0].Backing = receipt.Backing{{Issuer: 4, Quantity: 100}}
	order.SetIssuers(other)
	if _, err := receipt.ApplyOrder(order.ComputeID(network), &order, states); !errors.Is(err, receipt.ErrNotConserved) {
		t.Errorf("a false declaration gives the error %v, expected ErrNotConserved", err)
	}
}

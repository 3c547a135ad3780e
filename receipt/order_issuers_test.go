package receipt_test

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestHeaderCountsTheInputsOfEachIssuer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		order, states := drawOrder(t)
		order.SetIssuers(states)
		decoded, err := receipt.ParseOrder(order.AppendTo(nil))
		if header := &decoded.Header; err != nil || *header != order.Header || !header.HasIssuersOf(states) || header.HasIssuersOf(states[1:]) {
			t.Fatalf("decoded header is %+v with error %v, expected %+v, which matches only all inputs", *header, err, order.Header)
		}
		for issuer := range label.NewRangeSet(ledgerCount).All() {
			expected := len(slices.DeleteFunc(slices.Clone(states), func(state receipt.State) bool { return !state.Backing.Contains(issuer) }))
			if actual := decoded.Header.CountInputsOf(issuer); actual != expected {
				t.Fatalf("issuer %d has %d inputs, expected %d", issuer, actual, expected)
			}
		}
	})
}

func TestHeaderCountsTheLargestBasket(t *testing.T) {
	order, states := newBasket(receipt.MaxInputs), slices.Repeat([]receipt.State{newState(1)}, receipt.MaxInputs)
	states[0].Backing = receipt.Backing{{Issuer: 1, Quantity: 1}, {Issuer: 4, Quantity: 1}}
	order.SetIssuers(states)
	decoded, err := receipt.ParseOrder(order.AppendTo(nil))
	if first, second := decoded.Header.CountInputsOf(1), decoded.Header.CountInputsOf(4); err != nil || first != receipt.MaxInputs || second != 1 {
		t.Errorf("counts are %d and %d with error %v, expected %d and 1", first, second, err, receipt.MaxInputs)
	}
}

func TestValidateChecksTheIssuersOfTheHeader(t *testing.T) {
	for cause, edit := range map[string]func(*receipt.Order){
		"call SetIssuers":          func(order *receipt.Order) { order.Items = order.Items[:1] },
		"does not match the items": func(order *receipt.Order) { order.Header.Issuers.Add(2) },
		"expected ledgers below 6": func(order *receipt.Order) {
			order.SetIssuers([]receipt.State{newState(1, receipt.Share{Issuer: ledgerCount, Quantity: 1})})
		},
		"names no issuers": func(order *receipt.Order) {
			order.Header, order.Items[0].Terms = receipt.OrderHeader{}, &receipt.Terms{Lock: pledge}
		},
	} {
		order := newBasket(2)
		order.SetIssuers([]receipt.State{newState(0), newState(1)})
		if err := order.Validate(ledgerCount); err != nil {
			t.Fatal(err)
		}
		edit(&order)
		if err := order.Validate(ledgerCount); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error is %v, expected one with %q", err, cause)
		}
	}
}

func TestRegisteredOutputsHashCoversOnlyTheIssuersOutputs(t *testing.T) {
	const issuer, other = 1, 3
	newOutputs := func() []receipt.State {
		return []receipt.State{newState(1, receipt.Share{Issuer: issuer, Quantity: 10}, receipt.Share{Issuer: other, Quantity: 5}), newState(2), newState(3, receipt.Share{Issuer: other, Quantity: 5})}
	}
	for name, test := range map[string]struct {
		isCovered bool
		edit      func([]receipt.State)
	}{
		"share":                   {true, func(outputs []receipt.State) { outputs[0].Backing[0].Quantity++ }},
		"owner":                   {true, func(outputs []receipt.State) { outputs[1].Owner[0]++ }},
		"controller":              {true, func(outputs []receipt.State) { outputs[1].Controller++ }},
		"terms":                   {true, func(outputs []receipt.State) { outputs[1].Terms = &allTerms }},
		"order of the outputs":    {true, slices.Reverse[[]receipt.State]},
		"another issuer's share":  {true, func(outputs []receipt.State) { outputs[0].Backing = outputs[0].Backing[:1] }},
		"another issuer's output": {false, func(outputs []receipt.State) { outputs[2].Owner[0]++ }},
	} {
		edited := newOutputs()
		test.edit(edited)
		if isCovered := receipt.HashRegisteredOutputs(edited, issuer) != receipt.HashRegisteredOutputs(newOutputs(), issuer); isCovered != test.isCovered {
			t.Errorf("the hash covers the %s: %t, expected %t", name, isCovered, test.isCovered)
		}
	}
}

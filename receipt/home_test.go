package receipt_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/receipt"
)

func TestOutputIDNamesAnIssuerOfTheOutput(t *testing.T) {
	first := receipt.State{ID: receipt.ID{1}.ReplaceHome(7), Kind: "copper/A", Backing: receipt.Backing{{Issuer: 7, Quantity: 1}}}
	second := receipt.State{ID: receipt.ID{2}.ReplaceHome(3), Kind: "copper/A", Backing: receipt.Backing{{Issuer: 3, Quantity: 1}}}
	applyItem := func(item receipt.Item, states ...receipt.State) []receipt.State {
		for index := range states {
			item.Inputs = append(item.Inputs, states[index].AsInput())
		}
		order := receipt.Order{Items: []receipt.Item{item}}
		order.SetIssuers(states)
		outputs, err := receipt.ApplyOrder(receipt.OrderID{1}, &order, states)
		if err != nil {
			t.Fatal(err)
		}
		for _, output := range outputs {
			if !output.Backing.Contains(output.ID.GetHome()) {
				t.Errorf("the home of an output of the %v is %d, expected an issuer of %v", item.Type, output.ID.GetHome(), output.Backing)
			}
		}
		return outputs
	}
	merged := applyItem(receipt.Item{Type: receipt.Merge}, first, second)
	applyItem(receipt.Item{Type: receipt.Split, Outputs: []receipt.Output{{Backing: first.Backing}, {Backing: second.Backing}}}, merged...)
}

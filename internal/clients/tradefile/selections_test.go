package tradefile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/wallet"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestSelectionsFollowTheTradesOfTheirOwners(t *testing.T) {
	earlier, later := receipt.ID{1}, receipt.ID{2}
	text := fmt.Sprintf(`id;op;receipts;kind;quantity;from_owner;to_owner;to_ledger;pay_kind;pay_amount;owner;ledger;warrant
deposit;issue;;USD;1.000,00;;;;;;b;0;D-1
sale;transfer;%v;;;a;b;1;USD;250,5;;;
other;transfer;;USD;1,00;c;d;1;;;;;
proceeds;transfer;;USD;100;a;c;1;;;;;
resale;transfer;%v;;;a;d;1;;;;;
unstated;endorse;%v;;;;;;;;;;
last;transfer;;USD;1;e;f;1;;;;;
`, earlier, later, receipt.ID{3})
	trades, err := Parse(strings.NewReader(text), Options{})
	if err == nil {
		parseOwner := func(name string) (receipt.PublicKey, error) { return receipt.PublicKey{name[0]}, nil }
		err = LinkTrades(trades, parseOwner, func(*Trade) ([]receipt.ID, error) { return nil, nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	var edges []string
	for _, trade := range trades {
		for _, follower := range trade.Followers {
			edges = append(edges, trade.ID+" "+follower.ID)
		}
	}
	if expected := []string{"deposit sale", "sale proceeds", "unstated last"}; !slices.Equal(edges, expected) {
		t.Errorf("edges are %q, expected %q", edges, expected)
	}
	if terms := wallet.GetQuantityTerms(trades[3].Operation); terms.IsExcluded(earlier) || !terms.IsExcluded(later) {
		t.Error("expected the selection to exclude only the receipt that a later trade names")
	}
	if amount := wallet.GetQuantityTerms(trades[1].Operation).PayAmount; amount != "250.5" {
		t.Errorf("pay_amount is %q, expected 250.5", amount)
	}
}

func TestSelectionExcludesAnOutputThatALaterTradeNames(t *testing.T) {
	trades, err := Parse(strings.NewReader(`id,op,receipts,kind,quantity,from_owner,to_owner,to_ledger
purchase,transfer,,USD,3.00,a,b,1
move,transfer,purchase#1,,,b,b,2
payment,transfer,,USD,1.00,b,c,1
withdrawal,redeem,purchase#2,,,b,,
`), Options{})
	if err == nil {
		parseOwner := func(name string) (receipt.PublicKey, error) { return receipt.PublicKey{name[0]}, nil }
		err = LinkTrades(trades, parseOwner, func(*Trade) ([]receipt.ID, error) { return nil, nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	outputs, terms := []receipt.ID{{1}, {2}, {3}}, wallet.GetQuantityTerms(trades[2].Operation)
	trades[0].SetOutputs(outputs)
	for index, id := range outputs {
		if expected := index == 1; terms.IsExcluded(id) != expected {
			t.Errorf("IsExcluded of output %d is %v, expected %v", index+1, !expected, expected)
		}
	}
}

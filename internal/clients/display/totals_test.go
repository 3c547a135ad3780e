package display

import (
	"fmt"
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestForgedCashIsNotInTheBalance(t *testing.T) {
	manifest := &proof.Manifest{Kinds: []proof.KindInfo{{Code: "USD", Decimals: 2, Issuers: label.NewSet(0)}}}
	newView := func(quantity uint64, isConfirmed bool, taintedBy label.Set) *message.ReceiptView {
		state := receipt.State{Kind: "USD", Backing: receipt.Backing{{Quantity: quantity}}}
		return &message.ReceiptView{Status: message.StatusActive, State: state, Confirmed: isConfirmed, TaintedBy: taintedBy}
	}
	views, sums := []*message.ReceiptView{newView(100, true, label.Set{}), newView(2000, false, label.Set{}), newView(30000, true, label.NewSet(1))}, KindSums{}
	sums.AddReceipts(manifest, views)
	var actual string
	for _, total := range sums.ListTotals(manifest) {
		actual += fmt.Sprintf("%s %s %s; ", total.Kind, total.Amount, total.SuspectAmount)
	}
	for _, listed := range NewHoldings(manifest, views) {
		actual += listed.Kind + " "
	}
	if expected := "USD 1.00 0.00; unverified:USD 320.00 300.00; USD unverified:USD unverified:USD "; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

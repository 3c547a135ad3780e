package display

import (
	"testing"

	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestEachListedReceiptHasItsOwnersAddress(t *testing.T) {
	var views []*message.ReceiptView
	for _, owner := range []receipt.PublicKey{{}, {3}, {3}, {4}, {3}} {
		views = append(views, &message.ReceiptView{Status: message.StatusActive, State: receipt.State{Owner: owner}})
	}
	for index, listed := range NewReceipts(nil, views) {
		expected := views[index].State.Owner.Address().String()
		if *listed.OwnerAddress != expected {
			t.Errorf("address %d is %s, expected %s", index, *listed.OwnerAddress, expected)
		}
	}
}

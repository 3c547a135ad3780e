package e2e

import (
	"sync"
	"testing"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func testLocatorFindsCurrentStates(t *testing.T, user profile) {
	holder, locator := user.newOwner(), client.NewLocator(user.openClient())
	remembered := holder.issueReceipts(0, 20)
	locator.RememberOutputs(&client.Outcome{Receipts: remembered})
	// Two remembered receipts change without the locator's knowledge, and the other searches share rounds.
	expected := append(holder.issueReceipts(1, 100), holder.transferReceipt(remembered[0].State, 1), holder.transferReceipt(remembered[1].State, 0),
		message.ReceiptView{State: receipt.State{ID: receipt.ID{1}}})
	var searches sync.WaitGroup
	defer searches.Wait()
	for _, view := range append(expected, remembered[2:]...) {
		searches.Go(func() {
			found, err := locator.LocateReceipts(newContext(t), view.State.ID)
			if err != nil || found[0].Status != view.Status || !found[0].State.Equal(&view.State) {
				t.Errorf("found %+v with error %v, expected %+v", found, err, view)
			}
		})
	}
}

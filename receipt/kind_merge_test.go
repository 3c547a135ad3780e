package receipt_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestSpellingsOfOneKindMerge(t *testing.T) {
	knownbug.ExpectFailure(t, `is "Copper/a", expected "copper/A"`, func(t *testing.T) {
		backing := receipt.Backing{{Quantity: 1}}
		states := []receipt.State{{ID: receipt.ID{1}, Kind: "copper/A", Backing: backing}, {ID: receipt.ID{2}, Kind: "Copper/a", Backing: backing}}
		item := receipt.NewMerge(states, receipt.PublicKey{})
		if _, err := receipt.ApplyItem(nil, receipt.OrderID{}, &receipt.OrderHeader{}, 0, &item, states); err != nil {
			t.Fatal(err)
		}
	})
}

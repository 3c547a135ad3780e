package display

import (
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// An owner who is asked to sign a pledge must see if the order also takes the title or moves the receipt.
func TestLockThatAlsoTransfersIsNotShownAsALock(t *testing.T) {
	state := receipt.State{Owner: receipt.PublicKey{1}}
	for _, test := range []struct {
		owner       receipt.PublicKey
		destination label.LedgerID
		expected    string
	}{{state.Owner, 0, "lock"}, {receipt.PublicKey{2}, 0, "transfer-and-lock"}, {state.Owner, 1, "transfer-and-lock"}} {
		item := receipt.NewTransfer(&state, test.owner)
		item.Terms = &receipt.Terms{Lock: receipt.Lock{Holder: receipt.PublicKey{2}, Purpose: receipt.PurposePledge}}
		if actual := describeChange(&item, test.destination); actual != test.expected {
			t.Errorf("change for %+v is %q", test, actual)
		}
	}
}

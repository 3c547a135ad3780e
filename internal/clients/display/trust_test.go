package display

import (
	"strings"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestRemovedLedgersOfUnconfirmedReceiptAreOnlyAClaim(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		view := message.ReceiptView{Status: message.StatusActive, Label: label.New(0), Confirmed: isConfirmed}
		view.Label.Removed.Add(1)
		text := strings.Join(ExplainTrust(prooftest.NewManifest(2), &view), " ")
		if strings.Contains(text, "trust is not needed") != isConfirmed || strings.Contains(text, "have not confirmed") == isConfirmed {
			t.Errorf("text for confirmed=%t is %q", isConfirmed, text)
		}
	}
}

func TestLockOfAFrozenReceiptPromisesNoSale(t *testing.T) {
	view := message.ReceiptView{Status: message.StatusActive, Label: label.New(0)}
	view.State.Terms = &receipt.Terms{Lock: receipt.Lock{Purpose: receipt.PurposePledge}, Freeze: receipt.Freeze{Since: 1}}
	if text := strings.Join(ExplainTrust(prooftest.NewManifest(1), &view), " "); strings.Contains(text, "holder can,") || !strings.Contains(text, "LOCKED") {
		t.Errorf("text is %q, expected LOCKED and no claim that the holder can sell now", text)
	}
}

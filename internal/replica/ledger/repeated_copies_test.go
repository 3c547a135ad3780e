package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

func TestFastDestinationOnEarlierRulesGetsOneCopyOfAnEarlierOrder(t *testing.T) {
	knownbug.ExpectFailure(t, "C has received 4 Exports", func(t *testing.T) {
		c := newCaseOnRulesVersion2(t, ledgerC)
		c.blockIssuerOfReceiptAtF()
		outputs := c.splitAtF(2)
		exportCount := 0
		c.onMessage = func(_ label.LedgerID, sent sentMessage) {
			if message.Kind(sent.encoded[0]) == message.KindExport {
				exportCount++
			}
		}
		c.blocked[route{ledgerC, ledgerA}] = true
		c.transferReceipt(&outputs[0], ledgerC, bob)
		c.transferReceipt(&outputs[1], ledgerC, bob)
		if exportCount != 3 {
			t.Errorf("C has received %d Exports, expected one copy and two orders", exportCount)
		}
	})
}

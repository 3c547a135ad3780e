package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
)

func TestRetirementReturnsAPrunedSaleWithoutAClaim(t *testing.T) {
	knownbug.ExpectFailure(t, "0 live receipts hold 0 of issuer 0", func(t *testing.T) {
		c := newRetirementCase(t)
		c.transferReceipt(&c.ofAlice, ledgerF, bob)
		c.pruneArchives(ledgerA)
		_, err := c.retireLedgers(label.NewSet(ledgerF))
		c.requireNoError(err)
		c.requireNoError(soundness.CheckMetalIsLive(c.honest))
	})
}

func TestRetirementKeepsAFastSaleAfterAnOrderInsideItsSource(t *testing.T) {
	knownbug.ExpectFailure(t, "confirmed false", func(t *testing.T) {
		c := newRetirementCase(t)
		c.transferReceipt(&c.ofAlice, ledgerF, alice)
		c.blockRoutesFromF(ledgerA)
		c.transferReceipt(&c.ofAlice, ledgerF, alice)
		if !c.nodes[ledgerF].ReadReceipt(c.ofAlice.ID).Confirmed {
			t.Fatal("the input of the sale is unconfirmed")
		}
		c.transferReceipt(&c.ofAlice, ledgerC, bob)
		_, err := c.retireLedgers(label.NewSet(ledgerF))
		c.requireNoError(err)
		c.requireReceiptAtC()
	})
}

func TestRetirementKeepsAFastSaleThatItsDestinationHasPassedOnAndPruned(t *testing.T) {
	knownbug.ExpectFailure(t, "has reclaimed 1 receipts", func(t *testing.T) {
		c := newSaleFromF(t)
		c.transferReceipt(&c.ofAlice, ledgerB, bob)
		if height := c.nodes[ledgerC].OldestNeededHeight(); height > c.nodes[ledgerC].height {
			c.pruneArchives(ledgerC)
		}
		report, err := c.retireLedgers(label.NewSet(ledgerF))
		c.requireNoError(err)
		if report.ReclaimedCount > 0 {
			t.Errorf("the run has reclaimed %d receipts, expected none", report.ReclaimedCount)
		}
	})
}

func TestReclaimedLabelRemovesOnlyEarlierControllers(t *testing.T) {
	knownbug.ExpectFailure(t, "removed is .*, expected only the retired ledger", func(t *testing.T) {
		c := newRetirementCase(t)
		c.transferReceipt(&c.ofAlice, ledgerF, alice)
		c.retireF()
		if removed := c.requireOwner(ledgerA, alice).Label.Removed; removed != label.NewSet(ledgerF) {
			t.Errorf("removed is %v, expected only the retired ledger", removed)
		}
	})
}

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

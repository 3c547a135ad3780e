package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/label"
)

// A ledger on rules version 2 can save a swap while an issuer still has one input's state digest, or the transit digest of its arrival.
func TestRetirementHoldsEveryInputOfAHeldOrder(t *testing.T) {
	for name, isArrivalKnown := range map[string]bool{"state digest": true, "transit digest": false} {
		t.Run(name, func(t *testing.T) {
			c := newRetirementCase(t)
			if !isArrivalKnown {
				c.blockRoutesFromF(ledgerB)
			}
			c.transferReceipt(&c.ofBob, ledgerF, bob)
			c.blockRoutesFromF(ledgerA, ledgerB)
			c.swapAtF()
			first := c.newAuthority()
			first.undecided = retirement.UndecidedHold
			report, err := first.retireLedgers(label.NewSet(ledgerF))
			if err != nil || len(report.HeldOrders) != 1 || report.ReclaimedCount+report.UnreclaimedCount != 0 {
				t.Fatalf("report is %+v and error is %v, expected one held order and no reclaimed receipt", report, err)
			}
			c.retireF()
			c.requireOwner(ledgerA, alice)
			c.requireOwner(ledgerB, bob)
		})
	}
}

package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// A ledger on rules version 2 can save a swap while an issuer still has an earlier digest of one input.
func TestRetirementHoldsEveryInputOfAHeldOrder(t *testing.T) {
	for name, test := range map[string]struct{ isArrivalKnown, isSplit bool }{
		"state digest": {isArrivalKnown: true}, "transit digest": {}, "parent's digest": {isArrivalKnown: true, isSplit: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRetirementCase(t)
			if !test.isArrivalKnown {
				c.blockRoutesFromF(ledgerB)
			}
			c.transferReceipt(&c.ofBob, ledgerF, bob)
			c.blockRoutesFromF(ledgerA, ledgerB)
			if test.isSplit {
				half := receipt.Output{Owner: bob, Backing: receipt.Backing{{Issuer: ledgerB, Quantity: c.ofBob.Backing[0].Quantity / 2}}}
				_, outputs := c.submitOrder(ledgerF, []receipt.State{c.ofBob}, receipt.NewSplit(&c.ofBob, []receipt.Output{half, half}))
				c.ofBob = outputs[1]
			}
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

func TestRetirementHoldsTheParentOfAnInputUnderItsFormerOwner(t *testing.T) {
	knownbug.ExpectFailure(t, "1 orders are held and 1 receipts reclaimed", func(t *testing.T) {
		c := newRetirementCase(t)
		c.transferReceipt(&c.ofBob, ledgerF, alice)
		c.blockRoutesFromF(ledgerA, ledgerB)
		half := receipt.Output{Owner: bob, Backing: receipt.Backing{{Issuer: ledgerB, Quantity: c.ofBob.Backing[0].Quantity / 2}}}
		_, outputs := c.submitOrder(ledgerF, []receipt.State{c.ofBob}, receipt.NewSplit(&c.ofBob, []receipt.Output{half, half}))
		c.ofBob = outputs[1]
		c.swapAtF()
		c.undecided = retirement.UndecidedHold
		report, err := c.retireLedgers(label.NewSet(ledgerF))
		c.requireNoError(err)
		if len(report.HeldOrders) != 1 || report.ReclaimedCount != 0 {
			t.Errorf("%d orders are held and %d receipts reclaimed, expected 1 and 0", len(report.HeldOrders), report.ReclaimedCount)
		}
	})
}

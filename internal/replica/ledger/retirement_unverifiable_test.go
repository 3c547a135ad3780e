package ledger_test

import (
	"errors"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/common/reclaim"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

func (c *retirementCase) requireHeldOrder() {
	c.t.Helper()
	report, err := c.retireLedgers(label.NewSet(ledgerF))
	if err != nil || report.ReclaimedCount != 0 || len(report.HeldOrders) != 1 {
		c.t.Fatalf("report is %+v and error is %v, expected one held order and no reclaimed receipt", report, err)
	}
}

func TestRetirementHoldsASwapThatARevokedKeyHasRelayed(t *testing.T) {
	c := newRetirementCase(t)
	c.blockRoutesFromF(ledgerA, ledgerB)
	swap, relayCount := c.swapAtF(), 0
	c.beforeCall = func(kind message.RequestKind) error {
		if kind == message.RequestAuthorityRelay {
			relayCount++
			if relayCount == 2 {
				return errors.New("interrupted")
			}
		}
		return nil
	}
	if _, err := c.retireLedgers(label.NewSet(ledgerF), swap); err == nil {
		t.Fatal("the first run succeeded, expected an interruption after one issuer's relay")
	}
	c.beforeVerification = func(_ label.LedgerID, record *reclaim.Record) error {
		if record.IsAuthorized {
			return reclaim.ErrRevokedRelay
		}
		return nil
	}
	c.requireHeldOrder()
	c.retireF(swap)
	c.requireOwner(ledgerA, bob)
	c.requireOwner(ledgerB, alice)
}

func TestRetirementHoldsASaleWhoseExportIsPrunedBeforeItsProof(t *testing.T) {
	newCase := func() (*retirementCase, retirement.ProvenTrade) {
		c := newRetirementCase(t)
		c.transferReceipt(&c.ofAlice, ledgerF, alice)
		c.blockRoutesFromF(ledgerA)
		sale := c.transferReceipt(&c.ofAlice, ledgerC, bob)
		c.beforeVerification = func(id label.LedgerID, record *reclaim.Record) error {
			c.prunedHeights = map[label.LedgerID]uint64{id: record.Height}
			return nil
		}
		return c, sale
	}
	c, sale := newCase()
	c.requireHeldOrder()
	estimate, err := retirement.EstimateReclaims(t.Context(), c.newConfig([]retirement.ProvenTrade{sale}), ledgerF)
	if err != nil || estimate.ReclaimedCount != 0 {
		t.Errorf("estimate is %+v and error is %v, expected no reclaimed receipt", estimate, err)
	}
	c.retireF(sale)
	if bought := c.nodes[ledgerC].ReadReceipt(c.ofAlice.ID); !bought.Confirmed {
		t.Errorf("the buyer's receipt is %+v, expected its claim to confirm it", bought)
	}

	c, _ = newCase()
	c.undecided = retirement.UndecidedReturn
	if report, err := c.retireLedgers(label.NewSet(ledgerF)); err != nil || report.ReclaimedCount != 1 {
		t.Errorf("report is %+v and error is %v, expected UndecidedReturn to reclaim one receipt", report, err)
	}
}

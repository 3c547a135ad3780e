package ledger_test

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// These tests cover fast sales that a client reports as SAVED on their sources' records, while issuer A lacks the settlement.

// requireReceiptAtC expects the last state of alice's receipt to be live and confirmed at C.
func (c *retirementCase) requireReceiptAtC() {
	c.t.Helper()
	if view := c.nodes[ledgerC].ReadReceipt(c.ofAlice.ID); view.Status != message.StatusActive || !view.Confirmed || !view.State.Equal(&c.ofAlice) {
		c.t.Errorf("the receipt at C has status %v, confirmed %t and owner %v, expected ACTIVE, confirmed and %v", view.Status, view.Confirmed, view.State.Owner, c.ofAlice.Owner)
	}
}

func (c *retirementCase) requireEstimate(expectedOwners ...receipt.PublicKey) {
	c.t.Helper()
	estimate, err := retirement.EstimateReclaims(c.t.Context(), c.newConfig(nil), ledgerF)
	isExpected := err == nil && len(estimate.Holdings) == len(expectedOwners) && len(estimate.HeldOrders)+len(estimate.ReturnedOrders) == 0
	for index := 0; isExpected && index < len(expectedOwners); index++ {
		isExpected = estimate.Holdings[index].Owner == expectedOwners[index]
	}
	if !isExpected {
		c.t.Errorf("the dry run has report %+v and error %v, expected only holdings of %v", estimate, err, expectedOwners)
	}
}

// newSaleFromF returns a sale from F to C of a receipt whose arrival at F no other ledger has recorded.
func newSaleFromF(t *testing.T) *retirementCase {
	c := newRetirementCase(t)
	c.blockRoutesFromF(ledgerA)
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.transferReceipt(&c.ofAlice, ledgerC, bob)
	return c
}

func TestRetirementSettlesAnOrderWhoseOutputWasExported(t *testing.T) {
	c := newSaleFromF(t)
	c.requireEstimate()
	c.retireF()
	c.requireReceiptAtC()
}

func TestRetirementIgnoresAnExportedOutputWithoutProof(t *testing.T) {
	c := newSaleFromF(t)
	c.forgers.Add(ledgerC)
	report, err := c.retireLedgers(label.NewSet(ledgerF))
	if err != nil || report.RelayedCount > 0 {
		t.Errorf("report is %+v and error is %v, expected no relay", report, err)
	}
}

// newReceiptAtC returns a case in which C holds alice's receipt, and A gets no message from F.
func newReceiptAtC(t *testing.T) *retirementCase {
	c := newRetirementCase(t)
	c.transferReceipt(&c.ofAlice, ledgerC, alice)
	c.blockRoutesFromF(ledgerA)
	return c
}

func TestRetirementKeepsASaleThatItsSourceHasPruned(t *testing.T) {
	c := newReceiptAtC(t)
	c.transferReceipt(&c.ofAlice, ledgerF, bob)
	c.pruneArchives(ledgerC)
	c.requireEstimate(bob)
	c.retireF()
	c.requireOwner(ledgerA, bob)
}

func TestRetirementReturnsAnOrderThatIsOpenAtAPrunedSource(t *testing.T) {
	c := newReceiptAtC(t)
	c.blockRoutesFromF(ledgerC)
	c.transferReceipt(&c.ofAlice, ledgerF, bob)
	c.pruneArchives(ledgerC)
	c.retireF()
	c.requireOwner(ledgerA, alice)
}

// newRefusedSaleToF returns a case in which C has restored alice's receipt, and A lacks F's Return.
func newRefusedSaleToF(t *testing.T) *retirementCase {
	c := newReceiptAtC(t)
	_, request := c.buildOrder(ledgerF, []receipt.State{c.ofAlice}, receipt.NewTransfer(&c.ofAlice, bob))
	c.blocked[route{ledgerC, ledgerF}] = true
	c.requireNoError(c.submitRequest(ledgerC, request, true))
	c.submitRetirementOfF(ledgerF)
	delete(c.blocked, route{ledgerC, ledgerF})
	c.advanceTime(time.Minute, label.Set{}, c.deliverMessages)
	if view := c.nodes[ledgerC].ReadReceipt(c.ofAlice.ID); view.Status != message.StatusActive {
		t.Fatalf("the input has status %v, expected ACTIVE after a refusal", view.Status)
	}
	return c
}

func TestRetirementDoesNotSettleARefusalThatItsSourceHasPruned(t *testing.T) {
	c := newRefusedSaleToF(t)
	c.pruneArchives(ledgerC)
	report, err := c.retireLedgers(label.NewSet(ledgerF))
	c.requireNoError(err)
	for _, holding := range report.Holdings {
		if holding.Owner != alice {
			t.Errorf("a holding has owner %v, expected %v", holding.Owner, alice)
		}
	}
}

func TestRetirementKeepsAResaleAfterARefusalThatItsSourceHasPruned(t *testing.T) {
	c := newRefusedSaleToF(t)
	c.ofAlice = c.nodes[ledgerC].ReadReceipt(c.ofAlice.ID).State
	c.transferReceipt(&c.ofAlice, ledgerB, bob)
	c.pruneArchives(ledgerC)
	report, err := c.retireLedgers(label.NewSet(ledgerF))
	c.requireNoError(err)
	c.advanceTime(time.Minute, label.Set{}, c.deliverMessages)
	if view := c.nodes[ledgerB].ReadReceipt(c.ofAlice.ID); report.ReclaimedCount > 0 || !view.Confirmed || view.State.Owner != bob {
		t.Errorf("%d receipts are reclaimed and the buyer's is %+v, expected none and a confirmed one", report.ReclaimedCount, view)
	}
}

func TestRetirementHoldsAnOrderThatAPrunedSourceSealedUnderEarlierRules(t *testing.T) {
	c := newCaseOnRulesVersion2(t, ledgerC)
	c.transferReceipt(&c.ofAlice, ledgerC, alice)
	c.blockRoutesFromF(ledgerA, ledgerC)
	c.transferReceipt(&c.ofAlice, ledgerF, bob)
	c.submitRetirementOfF(ledgerC)
	c.nodes[ledgerC].rulesVersion = ledger.LatestRulesVersion
	c.executeBlock(ledgerC, nil, nil)
	c.pruneArchives(ledgerC)
	report, err := c.retireLedgers(label.NewSet(ledgerF))
	if err != nil || report.ReclaimedCount > 0 || len(report.HeldOrders) != 1 {
		t.Errorf("report is %+v and error is %v, expected only one held order", report, err)
	}
}

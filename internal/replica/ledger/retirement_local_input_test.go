package ledger_test

import (
	"maps"
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// requireEqualHoldings expects that alice and bob each have half of issuer's metal, as before and after their swap.
func (c *retirementCase) requireEqualHoldings(issuer label.LedgerID) {
	c.t.Helper()
	receiptCounts := map[receipt.PublicKey]int{}
	c.nodes[issuer].ScanReceipts(0, func(view *message.ReceiptView) bool {
		receiptCounts[view.State.Owner]++
		return true
	})
	if !maps.Equal(receiptCounts, map[receipt.PublicKey]int{alice: 1, bob: 1}) {
		c.t.Errorf("alice has %d receipts of issuer %d and bob %d, expected 1 each", receiptCounts[alice], issuer, receiptCounts[bob])
	}
}

func TestRetirementDoesNotHalfApplyASwapOfOneIssuersMetal(t *testing.T) {
	t.Run("with another source", func(t *testing.T) {
		c := newRetirementCase(t)
		c.ofBob = c.issueStates(ledgerA, 1)[0]
		c.transferReceipt(&c.ofAlice, ledgerF, alice)
		c.transferReceipt(&c.ofBob, ledgerC, bob)
		c.blockRoutesFromF(ledgerA)
		c.swapAtF()
		c.retireF()
		c.requireEqualHoldings(ledgerA)
	})
	t.Run("merged with another issuer's metal", func(t *testing.T) {
		c := newRetirementCase(t)
		payment := c.issueStates(ledgerA, 1)[0]
		c.transferReceipt(&payment, ledgerF, bob)
		c.moveBothToF()
		c.blockRoutesFromF(ledgerA)
		states := []receipt.State{c.ofAlice, c.ofBob, payment}
		c.submitOrder(ledgerF, states, receipt.NewMerge(states[:2], bob), receipt.NewTransfer(&payment, alice))
		c.retireF()
		c.requireEqualHoldings(ledgerA)
	})
}

func TestRetirementDoesNotHalfApplyAFastBasket(t *testing.T) {
	c := newRetirementCase(t)
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.transferReceipt(&c.ofBob, ledgerF, alice)
	c.blockRoutesFromF(ledgerA)
	c.submitOrder(ledgerF, []receipt.State{c.ofAlice, c.ofBob}, receipt.NewTransfer(&c.ofAlice, bob), receipt.NewTransfer(&c.ofBob, bob))
	c.retireF()
	c.requireOwner(ledgerA, alice)
	c.requireOwner(ledgerB, alice)
}

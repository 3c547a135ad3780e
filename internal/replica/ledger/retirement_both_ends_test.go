package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/label"
)

func TestClaimKeepsAFastSaleBetweenTwoRetiredLedgers(t *testing.T) {
	c := newRetirementCase(t)
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.blockRoutesFromF(ledgerA)
	c.blocked[route{ledgerC, ledgerA}] = true
	claim := c.transferReceipt(&c.ofAlice, ledgerC, bob)
	_, err := c.retireLedgers(label.NewSet(ledgerF, ledgerC), claim)
	c.requireNoError(err)
	c.requireOwner(ledgerA, bob)
}

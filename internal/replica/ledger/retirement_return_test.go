package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
)

func TestReturnCompletesAHeldSwapThatItsSourceHasClosed(t *testing.T) {
	c := newSwapWithoutRecord(t)
	c.undecided = retirement.UndecidedReturn
	c.retireF()
	c.requireOwner(ledgerA, bob)
	c.requireOwner(ledgerB, alice)
}

func TestReturnCompletesAHeldSwapWithARegisteredOutput(t *testing.T) {
	c := newRetirementCase(t)
	c.blockRoutesFromF(ledgerB)
	c.swapAtF()
	c.pruneArchives(ledgerA)
	c.undecided = retirement.UndecidedReturn
	c.retireF()
	c.requireOwner(ledgerA, bob)
	c.requireOwner(ledgerB, alice)
}

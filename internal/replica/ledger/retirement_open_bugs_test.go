package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/soundness"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
)

func TestRetirementReturnsAPrunedSaleOfEarlierRulesWithoutAClaim(t *testing.T) {
	knownbug.ExpectFailure(t, "0 live receipts hold 0 of issuer 0", func(t *testing.T) {
		c := newCaseOnRulesVersion2(t, ledgerA)
		c.nodes[ledgerF].rulesVersion = 2
		c.transferReceipt(&c.ofAlice, ledgerF, bob)
		c.nodes[ledgerA].rulesVersion = ledger.LatestRulesVersion
		c.pruneArchives(ledgerA)
		_, err := c.retireLedgers(label.NewSet(ledgerF))
		c.requireNoError(err)
		c.requireNoError(soundness.CheckMetalIsLive(c.honest))
	})
}

func TestRetirementKeepsAFastSaleThatIsPrunedDespiteItsPin(t *testing.T) {
	knownbug.ExpectFailure(t, "confirmed false", func(t *testing.T) {
		c := newSaleFromF(t)
		c.pruneArchives(ledgerC)
		_, err := c.retireLedgers(label.NewSet(ledgerF))
		c.requireNoError(err)
		c.deliverMessages()
		c.requireReceiptAtC()
	})
}

func TestFastSalePinsAnAncestorAtAnIssuerOnEarlierRules(t *testing.T) {
	knownbug.ExpectFailure(t, "confirmed false", func(t *testing.T) {
		c := newCaseOnRulesVersion2(t, ledgerC)
		c.splitMergedReceiptAtF()
		c.startNextPinBucket(ledgerC)
		c.transferReceipt(&c.ofAlice, ledgerC, bob)
		c.nodes[ledgerC].rulesVersion = ledger.LatestRulesVersion
		c.requireSaleAfterPruning()
	})
}

func TestFastSaleCarriesALocalOrderOfEarlierRules(t *testing.T) {
	knownbug.ExpectFailure(t, "confirmed false", func(t *testing.T) {
		c := newCaseOnRulesVersion2(t, ledgerF)
		c.blockIssuerOfReceiptAtF()
		c.splitAtF(2)
		c.nodes[ledgerF].rulesVersion = ledger.LatestRulesVersion
		c.transferReceipt(&c.ofAlice, ledgerC, bob)
		c.requireSaleAfterPruning()
	})
}

func TestRetirementKeepsAFastSaleBetweenTwoRetiredLedgers(t *testing.T) {
	knownbug.ExpectFailure(t, "the metal of issuer 0 has owner 01", func(t *testing.T) {
		c := newRetirementCase(t)
		c.transferReceipt(&c.ofAlice, ledgerF, alice)
		c.blockRoutesFromF(ledgerA)
		c.blocked[route{ledgerC, ledgerA}] = true
		c.transferReceipt(&c.ofAlice, ledgerC, bob)
		_, err := c.retireLedgers(label.NewSet(ledgerF, ledgerC))
		c.requireNoError(err)
		c.requireOwner(ledgerA, bob)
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

func TestRetirementReturnsAnOpenExportWhoseCopyIsLost(t *testing.T) {
	knownbug.ExpectFailure(t, "the metal of issuer 0 has owner 00", func(t *testing.T) {
		c := newExportOnRulesVersion2(t, false)
		c.requireNoError(c.prepareSealOfF(t.TempDir(), false))
		c.submitRetirementOfF(ledgerA)
		c.pruneArchives(ledgerA)
		_, err := c.repeatRetirementOfF(t.TempDir(), true)
		c.requireNoError(err)
		c.requireOwner(ledgerA, alice)
	})
}

// A client of an earlier release reports SAVED on the destination's certificate alone.
func TestRetirementKeepsASaleThatOnlyItsDestinationHasCertified(t *testing.T) {
	knownbug.ExpectFailure(t, "the metal of issuer 0 has owner 01", func(t *testing.T) {
		c := newRetirementCase(t)
		c.blockRoutesFromF(ledgerA)
		c.transferReceipt(&c.ofAlice, ledgerF, bob)
		c.retireF()
		c.requireOwner(ledgerA, c.nodes[ledgerF].ReadReceipt(c.ofAlice.ID).State.Owner)
	})
}

func TestReturnOfAHeldSwapDoesNotHalfApplyIt(t *testing.T) {
	knownbug.ExpectFailure(t, "the metal of issuer 1 has owner 02", func(t *testing.T) {
		// The other issuer is the source of its own input, so no closed export shows the settlement.
		c := newRetirementCase(t)
		c.blockRoutesFromF(ledgerB)
		swap := c.swapAtF()
		c.transferReceipt(new(c.nodes[ledgerF].ReadReceipt(c.ofAlice.ID).State), ledgerF, bob)
		c.pruneArchives(ledgerA)
		c.suppliedOrders = []retirement.SuppliedOrder{{Request: swap.Request, InputStates: swap.InputStates}}
		c.undecided = retirement.UndecidedReturn
		c.retireF()
		c.requireOwner(ledgerA, bob)
		c.requireOwner(ledgerB, alice)
	})
}

func TestRelayDoesNotRestartTheSearch(t *testing.T) {
	knownbug.ExpectFailure(t, "calls after the relay", func(t *testing.T) {
		c, callCounts := newSaleFromF(t), []int{0}
		for range 2000 {
			c.executeBlock(ledgerA, nil, nil)
		}
		c.beforeCall = func(kind message.RequestKind) error {
			callCounts[len(callCounts)-1]++
			if kind == message.RequestAuthorityRelay {
				callCounts = append(callCounts, 0)
			}
			return nil
		}
		_, err := c.retireLedgers(label.NewSet(ledgerF))
		c.requireNoError(err)
		if callCounts[1] > callCounts[0]/2 {
			t.Errorf("the run makes %d calls after the relay, and %d before it", callCounts[1], callCounts[0])
		}
	})
}

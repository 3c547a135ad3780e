package ledger_test

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// splitForBob replaces c.ofBob, which is at F, by a part of it that bob owns.
func (c *retirementCase) splitForBob() {
	half := receipt.Output{Owner: bob, Backing: slices.Clone(c.ofBob.Backing)}
	for index := range half.Backing {
		half.Backing[index].Quantity /= 2
	}
	_, outputs := c.submitOrder(ledgerF, []receipt.State{c.ofBob}, receipt.NewSplit(&c.ofBob, []receipt.Output{half, half}))
	c.ofBob = outputs[1]
}

func (c *retirementCase) requireHeldOrders(policy retirement.UndecidedPolicy, expectedCount int) {
	c.t.Helper()
	c.undecided = policy
	report, err := c.retireLedgers(label.NewSet(ledgerF))
	if err != nil || len(report.HeldOrders) != expectedCount || report.ReclaimedCount+report.UnreclaimedCount+len(report.ReturnedOrders) != 0 {
		c.t.Fatalf("report is %+v and error is %v, expected %d held orders and no reclaimed receipt", report, err, expectedCount)
	}
	c.undecided = retirement.UndecidedAuto
}

// A ledger on rules version 2 can save a swap while an issuer still has an earlier digest of one input.
func TestRetirementHoldsEveryInputOfAHeldOrder(t *testing.T) {
	for name, test := range map[string]struct {
		isArrivalKnown, isMerged, isSplit bool
		parentOwner                       receipt.PublicKey
	}{
		"state digest":                     {isArrivalKnown: true, parentOwner: bob},
		"transit digest":                   {parentOwner: bob},
		"parent's digest":                  {isArrivalKnown: true, isSplit: true, parentOwner: bob},
		"parent of a former owner":         {isArrivalKnown: true, isSplit: true, parentOwner: alice},
		"parent at one of several issuers": {isArrivalKnown: true, isMerged: true, isSplit: true, parentOwner: bob},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRetirementCase(t)
			if !test.isArrivalKnown {
				c.blockRoutesFromF(ledgerB)
			}
			c.transferReceipt(&c.ofBob, ledgerF, test.parentOwner)
			if test.isMerged {
				inputs := []receipt.State{c.ofBob, c.issueStates(ledgerC, 1)[0]}
				_, outputs := c.submitOrder(ledgerF, inputs, receipt.NewMerge(inputs, bob))
				c.ofBob = outputs[0]
			}
			c.blockRoutesFromF(ledgerA, ledgerB)
			if test.isSplit {
				c.splitForBob()
			}
			c.swapAtF()
			if test.isMerged {
				c.pruneArchives(ledgerC) // Otherwise the run relays its copy of the split.
			}
			c.requireHeldOrders(retirement.UndecidedHold, 1)
			c.undecided = retirement.UndecidedReturn
			c.retireF()
			c.requireOwner(ledgerA, alice)
			c.requireOwner(ledgerB, test.parentOwner)
		})
	}
}

// Issuer A's copy of a swap inside F has only A's item.
func TestRetirementHoldsTheInputOfAnUnknownItem(t *testing.T) {
	c := newRetirementCase(t)
	c.moveBothToF()
	c.blockRoutesFromF(ledgerB)
	swap := c.swapAtF()
	c.requireHeldOrders(retirement.UndecidedHold, 1)
	c.retireF(swap)
	c.requireOwner(ledgerA, bob)
	c.requireOwner(ledgerB, alice)
}

func TestRetirementReturnsNoSaleThatAHeldOrderMayDependOn(t *testing.T) {
	c := newRetirementCase(t)
	c.transferReceipt(&c.ofBob, ledgerB, alice)
	c.blockRoutesFromF(ledgerA, ledgerB)
	sale := c.transferReceipt(&c.ofBob, ledgerF, bob)
	swap := c.swapAtF()
	c.executeBlock(ledgerC, nil, nil)
	c.pruneArchives(ledgerC)
	c.requireHeldOrders(retirement.UndecidedAuto, 2)
	c.retireF(sale, swap)
	c.requireOwner(ledgerA, bob)
	c.requireOwner(ledgerB, alice)
}

// The swap is Pending for its client, which therefore has no proof. Only issuer A's output shows the settlement.
func TestRetirementCompletesAHeldSwapWithItsOrderFile(t *testing.T) {
	c, swap := newSwapKnownToIssuerA(t)
	_, err := c.retireLedgers(label.NewSet(ledgerF))
	c.requireNoError(err)
	c.suppliedOrders = []retirement.SuppliedOrder{{Request: swap.Request, InputStates: swap.InputStates}}
	c.retireF()
	c.requireOwner(ledgerA, bob)
	c.requireOwner(ledgerB, alice)
}

// newSwapWithoutRecord returns a case in which issuer A has applied a swap, and no ledger has a record or an output of it.
func newSwapWithoutRecord(t *testing.T) *retirementCase {
	c, swap := newSwapKnownToIssuerA(t)
	c.transferReceipt(new(c.nodes[ledgerF].ReadReceipt(c.ofAlice.ID).State), ledgerF, bob)
	c.pruneArchives(ledgerA)
	c.suppliedOrders = []retirement.SuppliedOrder{{Request: swap.Request, InputStates: swap.InputStates}}
	return c
}

func TestHeldConfirmedOrderFromRemainingSourcesHoldsOnlyItsInputs(t *testing.T) {
	report, err := newSwapWithoutRecord(t).retireLedgers(label.NewSet(ledgerF))
	if err != nil || len(report.HeldOrders) != 1 || report.ReclaimedCount != 1 {
		t.Errorf("report is %+v and error is %v, expected one held order and one reclaimed receipt", report, err)
	}
}

// Issuer A has its Export of a fast swap from F to C, and issuer B still has the state digest at F.
func TestRetirementHoldsEveryInputOfAnOrderToADeferredLedger(t *testing.T) {
	for _, policy := range []retirement.UndecidedPolicy{retirement.UndecidedAuto, retirement.UndecidedHold, retirement.UndecidedReturn} {
		c, retired := newRetirementCase(t), label.NewSet(ledgerF, ledgerC)
		c.moveBothToF()
		c.blockRoutesFromF(ledgerB)
		c.blocked[route{ledgerC, ledgerA}], c.blocked[route{ledgerC, ledgerB}] = true, true
		swap, _ := c.submitOrder(ledgerC, []receipt.State{c.ofAlice, c.ofBob}, receipt.NewTransfer(&c.ofAlice, bob), receipt.NewTransfer(&c.ofBob, alice))
		c.deferred, c.undecided = label.NewSet(ledgerC), policy
		report, err := c.retireLedgers(retired)
		if err != nil || !report.HoldsAll || report.ReclaimedCount != 0 || report.Deferred != c.deferred || !report.AwaitingClaims.IsEmpty() {
			t.Fatalf("policy %q gives report %+v and error %v, expected that all receipts wait for the run for ledger C alone", policy, report, err)
		}
		c.deferred = label.Set{}
		_, err = c.retireLedgers(retired, swap)
		c.requireNoError(err)
		c.requireOwner(ledgerA, bob)
		c.requireOwner(ledgerB, alice)
	}
}

// After the Reclaim and the pruning, no issuer has a record or an output of the sale.
func TestClaimThatAnEarlierRunAppliedStopsNoRunAfterPruning(t *testing.T) {
	c, directory := newRetirementCase(t), t.TempDir()
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.blockRoutesFromF(ledgerA, ledgerB)
	sale := c.transferReceipt(&c.ofAlice, ledgerF, bob)
	c.transferReceipt(&c.ofBob, ledgerF, alice)
	delete(c.honest, ledgerF)
	for index, policy := range []retirement.UndecidedPolicy{retirement.UndecidedHold, retirement.UndecidedReturn, retirement.UndecidedAuto} {
		config := c.newConfig([]retirement.ProvenTrade{sale})
		config.Undecided = policy
		files := retirement.ClaimFiles{Directory: directory, Config: &config, Ledger: ledgerF}
		c.requireNoError(files.LoadClaims(nil))
		report, err := retirement.RetireLedger(t.Context(), config, proof.NewRetirement(authority, networkID, ledgerF, "test"))
		err = files.RecordResult(&report, err)
		if err != nil {
			t.Fatalf("run %d with policy %q: %v", index, policy, err)
		}
		c.pruneArchives(ledgerA)
	}
	c.requireOwner(ledgerA, bob)
	c.requireOwner(ledgerB, bob)
}

// requireHeldBasket submits an order to F in which alice keeps her receipt from source, and buys bob's at F, whose issuer learns nothing.
func (c *retirementCase) requireHeldBasket(source label.LedgerID) {
	c.transferReceipt(&c.ofAlice, source, alice)
	c.transferReceipt(&c.ofBob, ledgerF, bob)
	c.blockRoutesFromF(ledgerB)
	basket, _ := c.submitOrder(ledgerF, []receipt.State{c.ofAlice, c.ofBob}, receipt.NewTransfer(&c.ofAlice, alice), receipt.NewTransfer(&c.ofBob, alice))
	c.requireHeldOrders(retirement.UndecidedHold, 1)
	c.retireF(basket)
	c.requireOwner(ledgerA, alice)
	c.requireOwner(ledgerB, alice)
}

func TestRetirementHoldsAnOrderWhoseSoldInputIsNotInTransit(t *testing.T) {
	newRetirementCase(t).requireHeldBasket(ledgerA)
}

func TestRetirementHoldsALocalOrderWhoseSoldItemIsUnknown(t *testing.T) {
	knownbug.ExpectFailure(t, "expected 1 held orders and no reclaimed receipt", func(t *testing.T) {
		newRetirementCase(t).requireHeldBasket(ledgerF)
	})
}

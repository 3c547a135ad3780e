package ledger_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/state"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// requireUnappliedClaim expects a run to name exactly one claim, and to submit no Reclaim.
func (c *retirementCase) requireUnappliedClaim(expectedName string, trades ...retirement.ProvenTrade) {
	c.t.Helper()
	command := *c.authorityNetwork
	command.beforeCall = func(kind message.RequestKind) error {
		if kind == message.RequestReclaim {
			return errors.New("the run has submitted a Reclaim")
		}
		return nil
	}
	_, err := command.retireLedgers(label.NewSet(ledgerF), trades...)
	if unapplied, found := errors.AsType[*retirement.UnappliedClaimsError](err); !found || !slices.Equal(unapplied.Names, []string{expectedName}) {
		c.t.Fatalf("error is %v, expected one that names claim %s", err, expectedName)
	}
}

// refuseOrderOfAlice lets an order with alice's receipt at F expire, because its other source never gets it.
func (c *retirementCase) refuseOrderOfAlice(destination label.LedgerID, afterExport func()) retirement.SuppliedOrder {
	states := []receipt.State{c.ofAlice, c.ofBob}
	_, request := c.buildOrder(destination, states)
	c.requireNoError(c.submitRequest(ledgerF, request, true))
	c.deliverMessages()
	afterExport()
	c.advanceTime(time.Minute, label.Set{}, c.deliverMessages)
	c.ofAlice = c.nodes[ledgerF].ReadReceipt(c.ofAlice.ID).State
	return retirement.SuppliedOrder{Request: request, InputStates: states}
}

func TestRetirementAppliesAClaimAfterRefusedOrders(t *testing.T) {
	for name, refuse := range map[string]func(*retirementCase){
		"by another ledger, twice": func(c *retirementCase) {
			c.blockRoutesFromF(ledgerA)
			c.refuseOrderOfAlice(ledgerC, func() {})
			c.refuseOrderOfAlice(ledgerC, func() {})
		},
		"that only an order file shows": func(c *retirementCase) {
			c.blockRoutesFromF(ledgerA)
			c.suppliedOrders = append(c.suppliedOrders, c.refuseOrderOfAlice(ledgerF, func() {}))
		},
		"by the retired ledger": func(c *retirementCase) { c.refuseOrderOfAlice(ledgerF, func() { c.blockRoutesFromF(ledgerA) }) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newRetirementCase(t)
			c.transferReceipt(&c.ofAlice, ledgerF, alice)
			refuse(c)
			sale := c.transferReceipt(&c.ofAlice, ledgerF, bob)
			estimate, err := retirement.EstimateReclaims(t.Context(), c.newConfig([]retirement.ProvenTrade{sale}), ledgerF)
			if err != nil || len(estimate.UnappliedClaims) > 0 || len(estimate.Holdings) != 1 || estimate.Holdings[0].Owner != bob {
				t.Errorf("the dry run has report %+v and error %v, expected one holding of bob", estimate, err)
			}
			c.retireF(sale)
			c.requireOwner(ledgerA, bob)
		})
	}
}

func TestRetirementStopsAtAClaimThatLacksAnEarlierTrade(t *testing.T) {
	c := newRetirementCase(t)
	arrival := c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.blockRoutesFromF(ledgerA)
	first, second := c.transferReceipt(&c.ofAlice, ledgerF, alice), c.transferReceipt(&c.ofAlice, ledgerF, bob)
	c.requireUnappliedClaim(second.Name, arrival, second)
	c.heldStates = []retirement.HeldState{{Name: "receipt", State: c.ofAlice}}
	c.requireUnappliedClaim("receipt", arrival)
	c.retireF(arrival, second, first)
	c.requireOwner(ledgerA, bob)
}

func TestRetirementNamesAClaimThatComesTooLate(t *testing.T) {
	c := newRetirementCase(t)
	c.blockRoutesFromF(ledgerA)
	sale := c.transferReceipt(&c.ofAlice, ledgerF, bob)
	c.retireF()
	c.requireUnappliedClaim(sale.Name, sale)
}

func TestRetirementSettlesAnOrderWhoseOutputIsProven(t *testing.T) {
	c := newRetirementCase(t)
	c.blockRoutesFromF(ledgerA, ledgerB)
	c.swapAtF()
	c.heldStates = []retirement.HeldState{{State: c.nodes[ledgerF].ReadReceipt(c.ofAlice.ID).State}}
	c.retireF()
	c.requireOwner(ledgerA, bob)
	c.requireOwner(ledgerB, alice)
}

func TestRetirementKeepsMetalForLaterClaims(t *testing.T) {
	for name, isDeferred := range map[string]bool{"deferred ledger": true, "held order": false} {
		t.Run(name, func(t *testing.T) {
			c := newRetirementCase(t)
			c.blockRoutesFromF(ledgerA)
			sale := c.transferReceipt(&c.ofAlice, ledgerF, bob)
			c.transferReceipt(&c.ofBob, ledgerC, bob)
			first := c.newAuthority()
			if isDeferred {
				first.deferred.Add(ledgerF)
			} else {
				first.undecided = retirement.UndecidedHold
			}
			report, err := first.retireLedgers(label.NewSet(ledgerF, ledgerC))
			if err != nil || report.ReclaimedCount != 1 || report.UnreclaimedCount != 0 || report.Deferred.Union(report.AwaitingClaims) != label.NewSet(ledgerF) {
				t.Fatalf("report is %+v and error is %v, expected one reclaimed receipt, and one that waits for the claims of F", report, err)
			}
			_, err = c.retireLedgers(label.NewSet(ledgerF, ledgerC), sale)
			c.requireNoError(err)
			c.requireOwner(ledgerA, bob)
		})
	}
}

func TestRetiredLedgerSettlesNoOrderThatAllowsTaints(t *testing.T) {
	c := newRetirementCase(t)
	var orderIDs []receipt.OrderID
	submitTaintedOrder := func(state receipt.State) {
		header := receipt.OrderHeader{Destination: ledgerF, Deadline: c.now.Add(time.Minute), Mode: receipt.ModeConfirmed, AllowTainted: true}
		order := &receipt.Order{Header: header, Items: []receipt.Item{receipt.NewTransfer(&state, state.Owner)}}
		orderID, request := signOrder(order)
		c.checker.RecordSignedOrder(orderID, order, []receipt.State{state})
		c.requireNoError(c.submitRequest(state.Controller, request, true))
		c.deliverMessages()
		orderIDs = append(orderIDs, orderID)
	}
	c.transferReceipt(&c.ofAlice, ledgerC, alice)
	c.blocked[route{ledgerA, ledgerF}] = true
	submitTaintedOrder(c.ofAlice)
	c.submitRetirementOfF(ledgerF)
	clear(c.blocked)
	submitTaintedOrder(c.ofBob)
	for index, orderID := range orderIDs {
		if _, decision := c.nodes[ledgerF].FindDecision(orderID); decision != state.DecisionRefused {
			t.Errorf("order %d has decision %v, expected a refusal", index, decision)
		}
	}
}

func TestRetiredLedgerRefusesTheOrdersInTheBlockOfItsRetirement(t *testing.T) {
	c := newRetirementCase(t)
	c.moveBothToF()
	delete(c.honest, ledgerF)
	orderID, order := c.buildOrder(ledgerF, []receipt.State{c.ofAlice})
	retire := &message.Request{Kind: message.RequestRetire, Payload: proof.NewRetirement(authority, networkID, ledgerF, "test").AppendTo(nil)}
	c.addressRequest(ledgerF, retire)
	c.executeBlock(ledgerF, c.nodes[ledgerF].PrepareRequests([][]byte{order.AppendTo(nil), retire.AppendTo(nil)}, true), nil)
	if _, decision := c.nodes[ledgerF].FindDecision(orderID); decision == state.DecisionSettled {
		t.Error("the order is settled")
	}
}

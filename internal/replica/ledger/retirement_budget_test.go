package ledger_test

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// submitIncompleteSplits leaves one order for each of states waiting at destination, for an input from ledger B.
func (c *retirementCase) submitIncompleteSplits(destination label.LedgerID, states []receipt.State) {
	for index := range states {
		_, request := c.signItems(destination, buildLargeSplit(&states[index], receipt.MaxOutputs-1), receipt.NewTransfer(&c.ofBob, bob))
		c.requireNoError(c.submitRequest(states[index].Controller, request, true))
	}
	c.deliverMessages()
}

// countMessagesBeforeSealed runs the due timers, and fails the test unless the blocked channel then has a Sealed.
func (c *retirementCase) countMessagesBeforeSealed(channel route, kind message.Kind) (count int) {
	c.advanceTime(0, label.Set{}, func() {})
	for _, sent := range c.queues[channel] {
		switch message.Kind(sent.encoded[0]) {
		case message.KindSealed:
			return count
		case kind:
			count++
		default:
		}
	}
	c.t.Fatalf("channel %v has no Sealed", channel)
	return 0
}

func TestSealedFollowsDeferredReturns(t *testing.T) {
	const orderCount = 160
	c := newRetirementCase(t)
	clear(c.honest)
	c.submitIncompleteSplits(ledgerC, c.settleOrder(ledgerF, c.issueStates(ledgerA, orderCount)))
	c.submitRetirementOfF(ledgerC)
	if count := c.countMessagesBeforeSealed(route{ledgerC, ledgerA}, message.KindReturn); count != orderCount {
		t.Errorf("%d Returns precede Sealed, expected %d", count, orderCount)
	}
}

func TestSealedFollowsDeferredStepsOfTheRetiredLedger(t *testing.T) {
	const orderCount = 130
	c := newRetirementCase(t)
	clear(c.honest)
	state := c.settleOrder(ledgerC, []receipt.State{c.ofAlice})[0]
	c.blocked[route{ledgerC, ledgerA}] = true
	for range orderCount {
		header := receipt.OrderHeader{Destination: ledgerF, Deadline: c.now.Add(time.Minute), Mode: receipt.ModeFast}
		orderID, request := signOrder(&receipt.Order{Header: header, Items: []receipt.Item{buildLargeSplit(&state, receipt.MaxOutputs)}})
		c.requireNoError(c.submitRequest(state.Controller, request, true))
		c.deliverMessages()
		state = c.nodes[ledgerF].ReadReceipt(receipt.DeriveID(orderID, receipt.Position{})).State
	}
	// Ledger A seals F in the block that starts to apply F's parked steps.
	c.submitRetirementOfF(ledgerC)
	hasSentSealed := false
	c.onBlock = func(output *blockOutput) {
		for _, sent := range output.messages {
			hasSentSealed = hasSentSealed || message.Kind(sent.encoded[0]) == message.KindSealed
		}
		if count := c.nodes[ledgerA].CountRecords().ParkedSteps; hasSentSealed && count > 0 {
			t.Fatalf("%d steps are parked after Sealed, expected none", count)
		}
	}
	c.deliverRoute(route{ledgerC, ledgerA}, len(c.queues[route{ledgerC, ledgerA}]))
	c.advanceTime(0, label.Set{}, func() {})
	if !hasSentSealed {
		t.Error("ledger A has sent no Sealed")
	}
}

func TestOwnRetirementIgnoresTheWorkOfEarlierBlocks(t *testing.T) {
	c := newRetirementCase(t)
	clear(c.honest) // The checker does not know the orders of signItems.
	c.submitIncompleteSplits(ledgerF, []receipt.State{c.ofAlice})
	c.nodes[ledgerF].ExhaustBudget()
	c.submitRetirementOfF(ledgerF) // It compares two executions of the block.
	c.deliverMessages()
	if view := c.nodes[ledgerA].ReadReceipt(c.ofAlice.ID); view.Status != message.StatusActive {
		t.Errorf("the input has status %v, expected ACTIVE", view.Status)
	}
}

// The only remaining ledger waits for no Sealed, so it must not count its own seal early.
func TestOwnSealFollowsDeferredReturns(t *testing.T) {
	c := newRetirementCase(t)
	clear(c.honest)
	c.submitIncompleteSplits(ledgerA, c.settleOrder(ledgerF, c.issueStates(ledgerA, 160)))
	c.submitRetirementOfF(ledgerA)
	for _, expected := range []bool{false, true} {
		seals := c.nodes[ledgerA].GetRetirementProgress(label.NewSet(ledgerF)).Seals
		if actual := seals[ledgerF].Contains(ledgerA); actual != expected {
			t.Errorf("seals are %v, expected the ledger's own to be present: %t", seals, expected)
		}
		c.advanceTime(0, label.Set{}, func() {})
	}
}

func TestSealedFollowsAReturnToAnAdmittedIssuer(t *testing.T) {
	n := newNetwork(t, make([]proof.Policies, 3), label.Set{}, 0)
	n.archives = map[label.LedgerID][]archivedBlock{}
	manifest := newManifest(make([]proof.Policies, 4))
	n.addLedger(manifest, true, 0)
	c := &retirementCase{authorityNetwork: n.newAuthority(), ofAlice: n.issueStates(ledgerC, 1)[0]}
	updateManifest := func(id label.LedgerID) {
		_, err := c.SubmitRequest(t.Context(), id, message.RequestUpdateManifest, manifest.Encode())
		c.requireNoError(err)
	}
	updateManifest(ledgerF)
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.transferReceipt(&c.ofAlice, ledgerB, bob)
	c.advanceTime(10*time.Second, label.Set{}, c.deliverMessages)
	updateManifest(ledgerB)
	c.submitRetirementOfF(ledgerB)
	if count := c.countMessagesBeforeSealed(route{ledgerB, ledgerC}, message.KindReturn); count != 1 {
		t.Errorf("%d Returns precede Sealed, expected 1", count)
	}
	c.advanceTime(time.Minute, label.Set{}, c.deliverMessages)
	if parkedCount, heldCount := c.nodes[ledgerC].CountRecords().ParkedSteps, c.nodes[ledgerB].CountHeldExports(); parkedCount+heldCount > 0 {
		t.Errorf("%d steps are parked and %d Exports are held, expected none", parkedCount, heldCount)
	}
}

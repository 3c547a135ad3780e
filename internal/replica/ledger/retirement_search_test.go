package ledger_test

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/client"
	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// submitMismatchedOrder leaves a rejected order to F in A's archive. One input has id and the digest
// of state. Unless state is alice's receipt, another has the ID of state and that receipt's digest.
func (c *retirementCase) submitMismatchedOrder(id receipt.ID, state receipt.State) {
	order := receipt.Order{
		Header: receipt.OrderHeader{Destination: ledgerF, Deadline: c.now.Add(time.Minute), Mode: receipt.ModeFast},
		Items:  []receipt.Item{receipt.NewTransfer(&state, bob), receipt.NewTransfer(&state, bob)},
	}
	first, second := &order.Items[0].Inputs[0], &order.Items[1].Inputs[0]
	first.ID, first.Owner, second.Digest, second.Owner = id, bob, c.ofAlice.Digest(), bob
	if state.ID == c.ofAlice.ID {
		order.Items = order.Items[:1]
	}
	_, request := signOrder(&order)
	c.requireNoError(c.submitRequest(ledgerA, request, true))
}

func TestRetirementIgnoresRejectedOrdersWithMismatchedInputs(t *testing.T) {
	t.Run("unknown ID", func(t *testing.T) {
		c := newRetirementCase(t)
		c.transferReceipt(&c.issueStates(ledgerA, 1)[0], ledgerF, bob) // A then knows the rules of F, and gets only a SettleNotice.
		c.swapAtF()
		c.submitMismatchedOrder(receipt.ID{7}, c.ofAlice)
		c.retireF()
		c.requireOwner(ledgerA, bob)
	})
	for name, isEarlier := range map[string]bool{"crossed IDs before the swap": true, "crossed IDs after the swap": false} {
		t.Run(name, func(t *testing.T) {
			c := newRetirementCase(t)
			c.transferReceipt(&c.ofBob, ledgerA, bob)
			c.blockRoutesFromF(ledgerB)
			if isEarlier {
				c.submitMismatchedOrder(c.ofAlice.ID, c.ofBob)
			}
			c.swapAtF()
			if !isEarlier {
				c.submitMismatchedOrder(c.ofAlice.ID, c.ofBob)
			}
			c.retireF()
			c.requireOwner(ledgerA, bob)
			c.requireOwner(ledgerB, alice)
		})
	}
}

func TestRetirementCompletesAMergeWithAnInputFromOldHistory(t *testing.T) {
	c := newRetirementCase(t)
	ofF, busy := c.issueStates(ledgerF, 1)[0], c.issueStates(ledgerC, 1)[0]
	c.transferReceipt(&ofF, ledgerA, bob)
	for range 2100 {
		c.transferReceipt(&busy, ledgerF, alice)
		c.transferReceipt(&busy, ledgerA, alice)
	}
	c.blockRoutesFromF(ledgerB)
	states := []receipt.State{c.ofAlice, c.ofBob, ofF}
	c.submitOrder(ledgerF, states, receipt.NewTransfer(&c.ofAlice, bob), receipt.NewMerge(states[1:], alice))
	c.retireF()
	c.requireOwner(ledgerA, bob)
	c.requireOwner(ledgerB, alice)
}

func TestRetirementSkipsAStatementThatFitsNoRequest(t *testing.T) {
	c := newRetirementCase(t)
	c.moveBothToF()
	delete(c.honest, ledgerF)
	states, items := []receipt.State{c.ofAlice}, []receipt.Item{receipt.NewTransfer(&c.ofAlice, alice)}
	var whole, half receipt.Backing
	for issuer := range label.NewRangeSet(label.MaxLedgers).Subtract(label.NewRangeSet(len(c.nodes))).All() {
		whole, half = append(whole, receipt.Share{Issuer: issuer, Quantity: 1 << 50}), append(half, receipt.Share{Issuer: issuer, Quantity: 1 << 49})
	}
	for index := range 1020 {
		invented := receipt.State{ID: receipt.ID{1, byte(index), byte(index >> 8)}, Kind: "copper/A", Owner: alice, Controller: ledgerF, Backing: whole}
		item := receipt.NewSplit(&invented, []receipt.Output{{Owner: alice, Backing: half}, {Owner: alice, Backing: half}})
		states = append(states, invented)
		if index < 510 {
			items = append(items, item)
		}
	}
	_, request := c.buildOrder(ledgerC, states, append(items, receipt.NewMerge(states[len(items):], alice))...)
	export := message.Message{Kind: message.KindExport, Order: receipt.PartialOrder{Order: request.Order}, States: states, Signatures: request.Signatures}
	c.enqueueMessage(ledgerF, sentMessage{to: ledgerB, encoded: export.AppendTo(nil), sendTime: c.now})
	c.deliverMessages()
	c.retireF()
	c.requireOwner(ledgerA, alice)
}

// Each relayed Export releases the statements of C that the issuer has parked, and so takes another scan.
func TestRetirementFollowsManyUnconfirmedRoundTrips(t *testing.T) {
	c := newRetirementCase(t)
	c.moveBothToF()
	c.blockRoutesFromF(ledgerA)
	for range 70 {
		c.transferReceipt(&c.ofAlice, ledgerC, alice)
		c.transferReceipt(&c.ofAlice, ledgerF, alice)
	}
	c.retireF()
	c.requireOwner(ledgerA, alice)
}

func TestRetirementEstimateOmitsAReceiptThatHasLeft(t *testing.T) {
	c := newRetirementCase(t)
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.blockRoutesFromF(ledgerA)
	for index, owner := range []receipt.PublicKey{bob, alice, bob} {
		c.transferReceipt(&c.ofAlice, ledgerC, owner)
		estimate, err := retirement.EstimateReclaims(t.Context(), c.newConfig(nil), ledgerF)
		if err != nil || estimate.ReclaimedCount+estimate.UnreclaimedCount != 0 {
			t.Errorf("after departure %d the dry run counts %d receipts with error %v, expected neither", index, estimate.ReclaimedCount, err)
		}
		c.transferReceipt(&c.ofAlice, ledgerF, owner)
		estimate, err = retirement.EstimateReclaims(t.Context(), c.newConfig(nil), ledgerF)
		if err != nil || estimate.ReclaimedCount != 1 || estimate.Holdings[0].Owner != owner {
			t.Errorf("after return %d the dry run has report %+v and error %v, expected one receipt of %v", index, estimate, err, owner)
		}
	}
}

func TestRetirementKeepsALongSearchThroughAnOutage(t *testing.T) {
	c, callCount := newRetirementCase(t), 0
	c.moveBothToF()
	for range 20000 {
		c.executeBlock(ledgerA, nil, nil)
	}
	c.beforeCall = func(message.RequestKind) error {
		callCount++
		if callCount == 1200 {
			return client.ErrUnavailable
		}
		return nil
	}
	c.retireF()
}

func TestRetirementEstimateOmitsAReceiptThatWasReturned(t *testing.T) {
	c := newRetirementCase(t)
	c.transferReceipt(&c.ofAlice, ledgerC, alice)
	c.blockRoutesFromF(ledgerA)
	clear(c.honest) // The checker does not know the orders of signItems.
	c.submitIncompleteSplits(ledgerF, []receipt.State{c.ofAlice})
	c.advanceTime(10*time.Minute, label.Set{}, c.deliverMessages)
	estimate, err := retirement.EstimateReclaims(t.Context(), c.newConfig(nil), ledgerF)
	if status := c.nodes[ledgerC].ReadReceipt(c.ofAlice.ID).Status; status != message.StatusActive || err != nil || estimate.ReclaimedCount != 0 {
		t.Errorf("the receipt is %v, and the dry run counts %d with error %v, expected ACTIVE and neither", status, estimate.ReclaimedCount, err)
	}
}

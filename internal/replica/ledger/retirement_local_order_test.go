package ledger_test

import (
	"math"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// splitAtF makes alice's receipt the first of outputCount parts, and returns them all.
func (c *retirementCase) splitAtF(outputCount int) []receipt.State {
	_, parts := c.submitOrder(ledgerF, []receipt.State{c.ofAlice}, buildLargeSplit(&c.ofAlice, outputCount))
	c.ofAlice = parts[0]
	return parts
}

func TestRetirementKeepsAFastSaleAfterAnOrderInsideItsSource(t *testing.T) {
	for name, submitOrders := range map[string]func(*retirementCase){
		"transfer": func(c *retirementCase) { c.transferReceipt(&c.ofAlice, ledgerF, alice) },
		"split and merge": func(c *retirementCase) {
			parts := c.splitAtF(2)
			clear(c.blocked)
			_, merged := c.submitOrder(ledgerF, parts, receipt.NewMerge(parts, alice))
			c.ofAlice = merged[0]
			c.blockRoutesFromF(ledgerA)
			c.splitAtF(2)
			c.splitAtF(3)
			c.requireEstimate(alice)
		},
		"transfer and refusal": func(c *retirementCase) {
			c.transferReceipt(&c.ofAlice, ledgerF, alice)
			c.blockRoutesFromF(ledgerB)
			c.transferReceipt(&c.ofAlice, ledgerB, alice)
			c.advanceTime(time.Minute, label.Set{}, c.deliverMessages)
			delete(c.blocked, route{ledgerF, ledgerB})
			c.deliverMessages()
			c.ofAlice = c.nodes[ledgerF].ReadReceipt(c.ofAlice.ID).State
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRetirementCase(t)
			c.transferReceipt(&c.ofAlice, ledgerF, alice)
			c.blockRoutesFromF(ledgerA)
			submitOrders(c)
			c.transferReceipt(&c.ofAlice, ledgerC, bob)
			c.retireF()
			c.requireReceiptAtC()
		})
	}
}

func TestDestinationGetsEachStepOfAnEarlierOrderOnce(t *testing.T) {
	c := newRetirementCase(t)
	ofB := c.issueStates(ledgerB, 1)[0]
	c.transferReceipt(&ofB, ledgerF, alice)
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.blockRoutesFromF(ledgerA)
	_, outputs := c.submitOrder(ledgerF, []receipt.State{c.ofAlice, ofB}, buildLargeSplit(&c.ofAlice, 2), receipt.NewTransfer(&ofB, alice))
	exportCount := 0
	c.onMessage = func(_ label.LedgerID, sent sentMessage) {
		if message.Kind(sent.encoded[0]) == message.KindExport {
			exportCount++
		}
	}
	c.transferReceipt(&outputs[0], ledgerB, bob)
	c.transferReceipt(&outputs[1], ledgerB, bob)
	if parkedCount := c.nodes[ledgerB].CountRecords().ParkedSteps; exportCount != 3 || parkedCount > 0 {
		t.Errorf("B has received %d Exports and parked %d steps, expected 3 and none", exportCount, parkedCount)
	}
	c.retireF()
	if view := c.nodes[ledgerB].ReadReceipt(outputs[1].ID); !view.Confirmed {
		t.Errorf("the buyer's receipt is %+v, expected it to be confirmed", view)
	}
}

func TestOrdersThatAwaitTheirIssuerShareOneCopyOfAnEarlierOrder(t *testing.T) {
	policies := make([]proof.Policies, 4)
	policies[ledgerC].RequireConfirmed = true
	n := newNetwork(t, policies, label.Set{}, 0)
	c := &retirementCase{authorityNetwork: n.newAuthority(), ofAlice: n.issueStates(ledgerA, 1)[0]}
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.blockRoutesFromF(ledgerA)
	_, outputs := c.submitOrder(ledgerF, []receipt.State{c.ofAlice}, buildLargeSplit(&c.ofAlice, 2))
	exportCount := 0
	c.onMessage = func(_ label.LedgerID, sent sentMessage) {
		if message.Kind(sent.encoded[0]) == message.KindExport {
			exportCount++
		}
	}
	c.transferReceipt(&outputs[0], ledgerC, bob)
	c.transferReceipt(&outputs[1], ledgerC, bob)
	if exportCount != 3 {
		t.Errorf("C has received %d Exports, expected one copy and two orders", exportCount)
	}
}

func newCasePastTheAncestorLimit(t *testing.T) *retirementCase {
	c := newRetirementCase(t)
	clear(c.honest) // A soundness check after each block would dominate the test's duration.
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.blockRoutesFromF(ledgerA)
	for range 30 {
		c.splitAtF(receipt.MaxOutputs)
	}
	return c
}

func TestFastOrderNeedsItsIssuerAfterTooManyLocalOrders(t *testing.T) {
	c := newCasePastTheAncestorLimit(t)
	c.nodes[ledgerF].unresponsive = label.NewSet(ledgerA)
	counts := c.countEvents()
	c.transferReceipt(new(c.ofAlice), ledgerC, bob)
	if counts[message.EventRejected] != 1 {
		t.Errorf("event counts are %v, expected a rejection", counts)
	}
}

func TestRetirementKeepsAFastSaleThatItsDestinationHasPassedOnAndPruned(t *testing.T) {
	c := newSaleFromF(t)
	c.transferReceipt(&c.ofAlice, ledgerB, bob)
	if height := c.nodes[ledgerC].OldestNeededHeight(); height > c.nodes[ledgerC].height {
		c.pruneArchives(ledgerC)
	}
	report, err := c.retireLedgers(label.NewSet(ledgerF))
	c.requireNoError(err)
	c.deliverMessages()
	if height := c.nodes[ledgerC].OldestNeededHeight(); report.ReclaimedCount > 0 || height != math.MaxUint64 {
		t.Errorf("the run has reclaimed %d receipts and C needs block %d, expected no receipt and no block", report.ReclaimedCount, height)
	}
}

func TestSealEndsTheWaitsForTheRetiredIssuer(t *testing.T) {
	c := newRetirementCase(t)
	state := c.issueStates(ledgerF, 1)[0]
	c.transferReceipt(&state, ledgerA, alice)
	c.blockRoutesFromF(ledgerC)
	c.transferReceipt(&state, ledgerC, alice)
	c.transferReceipt(&state, ledgerC, alice)
	for _, expected := range []int{2, 0} {
		if count := c.nodes[ledgerC].CountAwaitedConfirms(); count != expected {
			t.Errorf("%d records await a Confirm, expected %d", count, expected)
		}
		c.submitRetirementOfF(ledgerC)
	}
}

// requireSaleAfterPruning prunes C's archive as far as its pins allow, and retires F.
func (c *retirementCase) requireSaleAfterPruning() {
	c.prunedHeights = map[label.LedgerID]uint64{ledgerC: min(c.nodes[ledgerC].height, max(c.nodes[ledgerC].OldestNeededHeight(), 1)-1)}
	_, err := c.retireLedgers(label.NewSet(ledgerF))
	c.requireNoError(err)
	c.deliverMessages()
	c.requireReceiptAtC()
}

// splitMergedReceiptAtF gives alice a receipt of issuers A and C, whose split A lacks.
func (c *retirementCase) splitMergedReceiptAtF() {
	parts := []receipt.State{c.ofAlice, c.issueStates(ledgerC, 1)[0]}
	_, merged := c.submitOrder(ledgerF, parts, receipt.NewMerge(parts, alice))
	c.ofAlice = merged[0]
	c.blockRoutesFromF(ledgerA)
	c.splitAtF(2)
}

// startNextPinBucket keeps later pins of id from covering its earlier blocks.
func (c *retirementCase) startNextPinBucket(id label.LedgerID) {
	for range 64 {
		c.executeBlock(id, nil, nil)
	}
}

func (c *retirementCase) blockIssuerOfReceiptAtF() {
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.blockRoutesFromF(ledgerA)
}

// submitBasketToF transfers alice's receipt and other to herself.
func (c *retirementCase) submitBasketToF(other *receipt.State) {
	_, outputs := c.submitOrder(ledgerF, []receipt.State{c.ofAlice, *other}, receipt.NewTransfer(&c.ofAlice, alice), receipt.NewTransfer(other, alice))
	c.ofAlice, *other = outputs[0], outputs[1]
}

func TestFastSalePinsAllItsAncestors(t *testing.T) {
	for name, submitOrders := range map[string]func(*retirementCase){
		"the destination is an issuer": (*retirementCase).splitMergedReceiptAtF,
		"another source's input is confirmed": func(c *retirementCase) {
			other := c.issueStates(ledgerA, 1)[0]
			c.transferReceipt(&other, ledgerB, alice)
			c.blockIssuerOfReceiptAtF()
			c.submitBasketToF(&other)
		},
		"an earlier sale of other metal is confirmed": func(c *retirementCase) {
			other := c.issueStates(ledgerB, 1)[0]
			c.transferReceipt(&other, ledgerF, alice)
			c.blockIssuerOfReceiptAtF()
			c.blockRoutesFromF(ledgerB)
			c.submitBasketToF(&other)
			c.transferReceipt(&other, ledgerC, bob)
			delete(c.blocked, route{ledgerF, ledgerB})
			c.deliverMessages()
		},
		"an earlier sale is refused": func(c *retirementCase) {
			c.expireSaleOfSplitOutput()
			delete(c.blocked, route{ledgerC, ledgerF})
			c.deliverMessages()
		},
		"an earlier sale's Return is in transit": (*retirementCase).expireSaleOfSplitOutput,
	} {
		t.Run(name, func(t *testing.T) {
			c := newRetirementCase(t)
			submitOrders(c)
			c.startNextPinBucket(ledgerC)
			c.transferReceipt(&c.ofAlice, ledgerC, bob)
			if parkedCount := c.nodes[ledgerC].CountRecords().ParkedSteps; parkedCount > 0 {
				t.Errorf("C has parked %d steps, expected none", parkedCount)
			}
			c.requireSaleAfterPruning()
		})
	}
}

// expireSaleOfSplitOutput leaves C's Return undelivered.
func (c *retirementCase) expireSaleOfSplitOutput() {
	c.blockIssuerOfReceiptAtF()
	c.transferReceipt(&c.issueStates(ledgerC, 1)[0], ledgerF, alice) // F learns C's rules version.
	parts := c.splitAtF(2)
	c.blockRoutesFromF(ledgerC)
	c.transferReceipt(&parts[1], ledgerC, bob)
	c.advanceTime(time.Minute, label.Set{}, c.deliverMessages)
	c.blocked[route{ledgerF, ledgerC}], c.blocked[route{ledgerC, ledgerF}] = false, true
	c.deliverMessages()
}

func TestFastOrderPastTheAncestorLimitAwaitsAResponsiveIssuer(t *testing.T) {
	c := newCasePastTheAncestorLimit(t)
	counts := c.countEvents()
	_, request := c.buildOrder(ledgerC, []receipt.State{c.ofAlice}, receipt.NewTransfer(&c.ofAlice, bob))
	for range 2 {
		c.requireNoError(c.submitRequest(ledgerF, request, true))
		clear(c.blocked)
		c.deliverMessages()
	}
	if counts[message.EventRejected] > 0 || counts[message.EventSettled] != 1 {
		t.Errorf("event counts are %v, expected a settlement and no rejection", counts)
	}
}

func TestFastSalePinsAnAncestorFromAnEarlierDelivery(t *testing.T) {
	for _, hasOtherSource := range []bool{false, true} {
		c := newRetirementCase(t)
		c.transferReceipt(&c.ofBob, ledgerB, alice)
		c.blockIssuerOfReceiptAtF()
		c.splitAtF(2)
		fromF, fromB := route{ledgerF, ledgerC}, route{ledgerB, ledgerC}
		c.blocked[fromF], c.blocked[fromB] = true, true
		states, items := []receipt.State{c.ofAlice}, []receipt.Item{receipt.NewTransfer(&c.ofAlice, bob)}
		if hasOtherSource {
			states, items = append(states, c.ofBob), append(items, receipt.NewTransfer(&c.ofBob, bob))
		}
		_, outputs := c.submitOrder(ledgerC, states, items...)
		c.ofAlice = outputs[0]
		c.deliverRoute(fromF, len(c.queues[fromF])-1)
		c.startNextPinBucket(ledgerC)
		for _, unblocked := range []route{fromB, fromF} {
			delete(c.blocked, unblocked)
			c.deliverMessages()
		}
		c.advanceTime(5*time.Minute, label.Set{}, c.deliverMessages)
		c.requireSaleAfterPruning()
		c.requireNoPins(ledgerC)
	}
}

func (c *retirementCase) requireNoPins(id label.LedgerID) {
	c.t.Helper()
	if height := c.nodes[id].OldestNeededHeight(); height != math.MaxUint64 {
		c.t.Errorf("ledger %d pins block %d, expected no pin", id, height)
	}
}

func TestIdleSourceReleasesThePinOfAnAncestor(t *testing.T) {
	c := newRetirementCase(t)
	c.blockIssuerOfReceiptAtF()
	c.splitAtF(2)
	c.transferReceipt(&c.ofAlice, ledgerC, bob)
	clear(c.blocked)
	c.deliverMessages()
	c.advanceTime(5*time.Minute, label.Set{}, c.deliverMessages)
	c.requireNoPins(ledgerC)
}

func TestReceiptThatAwaitsOnlyARetiredIssuerHasNoPin(t *testing.T) {
	// Step s seals F at C, r delivers B's Return to C, c delivers A's Confirm to C, and u upgrades C.
	for _, steps := range []string{"urcs", "ursc", "uscr", "rcsu"} {
		t.Run(steps, func(t *testing.T) {
			c := newCaseOnRulesVersion2(t, ledgerC)
			parts := []receipt.State{c.ofAlice, c.issueStates(ledgerF, 1)[0]}
			_, merged := c.submitOrder(ledgerC, parts, receipt.NewMerge(parts, alice))
			for _, blocked := range []route{{ledgerC, ledgerB}, {ledgerA, ledgerC}, {ledgerB, ledgerC}, {ledgerF, ledgerC}} {
				c.blocked[blocked] = true
			}
			c.transferReceipt(&merged[0], ledgerB, alice)
			c.advanceTime(time.Minute, label.Set{}, c.deliverMessages)
			delete(c.blocked, route{ledgerC, ledgerB})
			for _, step := range steps {
				switch step {
				case 's':
					c.submitRetirementOfF(ledgerC)
				case 'r':
					delete(c.blocked, route{ledgerB, ledgerC})
				case 'c':
					delete(c.blocked, route{ledgerA, ledgerC})
				case 'u':
					c.nodes[ledgerC].rulesVersion = 3
					c.executeBlock(ledgerC, nil, nil)
				}
				c.deliverMessages()
			}
			if view := c.nodes[ledgerC].ReadReceipt(merged[0].ID); view.Status != message.StatusActive || view.Confirmed {
				t.Errorf("the receipt is %+v, expected it to be ACTIVE and unconfirmed", view)
			}
			c.requireNoPins(ledgerC)
		})
	}
}

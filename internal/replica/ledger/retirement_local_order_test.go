package ledger_test

import (
	"math"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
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

func TestFastOrderNeedsItsIssuerAfterTooManyLocalOrders(t *testing.T) {
	c := newRetirementCase(t)
	clear(c.honest) // A soundness check after each block would dominate the test's duration.
	c.transferReceipt(&c.ofAlice, ledgerF, alice)
	c.blockRoutesFromF(ledgerA)
	for range 30 {
		c.splitAtF(receipt.MaxOutputs)
	}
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

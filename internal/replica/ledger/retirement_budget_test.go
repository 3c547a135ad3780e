package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/common/wire"
	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// newCaseWithIncompleteSplits leaves orderCount large orders from F waiting at destination, for an input from ledger B.
func newCaseWithIncompleteSplits(t *testing.T, destination label.LedgerID, orderCount int) *retirementCase {
	c := newRetirementCase(t, ledger.LatestRulesVersion)
	c.disableSoundnessChecks()
	for _, state := range c.settleOrder(ledgerF, c.issueStates(ledgerA, orderCount)) {
		c.submitIncompleteSplit(destination, &state, &c.ofBob)
	}
	c.deliverMessages()
	return c
}

// listMessagesBeforeSealed runs the due timers, and fails the test unless the undelivered channel then has a Sealed.
func (n *network) listMessagesBeforeSealed(channel route, kind message.Kind) []sentMessage {
	n.advanceTime(0, label.Set{}, func() {})
	index := slices.IndexFunc(n.queues[channel], func(sent sentMessage) bool { return wire.PeekKind(sent.encoded) == message.KindSealed })
	if index < 0 {
		n.t.Fatalf("channel %v has no Sealed", channel)
	}
	return slices.DeleteFunc(slices.Clone(n.queues[channel][:index]), func(sent sentMessage) bool { return wire.PeekKind(sent.encoded) != kind })
}

func TestSealedFollowsDeferredReturns(t *testing.T) {
	const orderCount = 160
	c := newCaseWithIncompleteSplits(t, ledgerC, orderCount)
	c.sealLedger(ledgerF, ledgerC)
	if c.nodes[ledgerC].Seals()[ledgerF].Contains(ledgerC) {
		t.Error("the ledger counts its own Sealed while it defers Returns")
	}
	if count := len(c.listMessagesBeforeSealed(route{ledgerC, ledgerA}, message.KindReturn)); count != orderCount {
		t.Errorf("%d Returns precede Sealed, expected %d", count, orderCount)
	}
}

func TestSealedFollowsDeferredRecoveries(t *testing.T) {
	const orderCount = 100
	n := newNetwork(t, make([]proof.Policies, 4), label.Set{}, 0)
	n.replaceNode(ledgerA, 0, 2<<10, table.Options{})
	ofA, ofB := n.issueStates(ledgerA, orderCount), n.issueStates(ledgerB, orderCount)
	n.blocked[route{ledgerF, ledgerB}] = true
	for index := range orderCount {
		n.runOrder(n.buildOrder(ledgerF, []receipt.State{ofA[index], ofB[index]}))
	}
	n.sealLedger(ledgerF, ledgerA)
	recovered := n.listMessagesBeforeSealed(route{ledgerA, ledgerB}, message.KindRecovered)
	counts := n.countEvents()
	n.retireAndCheck(label.NewSet(ledgerF))
	if len(recovered) < 2 || counts[message.EventRegistered] != orderCount {
		t.Errorf("%d Recovered messages precede Sealed and event counts are %v, expected several and %d registrations", len(recovered), counts, orderCount)
	}
}

func TestSealedFollowsDeferredStepsOfTheRetiredLedger(t *testing.T) {
	const orderCount = 130
	c := newRetirementCase(t, ledger.LatestRulesVersion)
	c.disableSoundnessChecks()
	state := c.settleOrder(ledgerC, []receipt.State{c.ofAlice})[0]
	c.blocked[route{ledgerC, ledgerA}] = true
	for range orderCount {
		state = c.runOrder(c.buildFastOrder(ledgerF, []receipt.State{state}, buildLargeSplit(&state, receipt.MaxOutputs)))[0]
	}
	// Ledger A seals F in the block that starts to apply F's parked steps.
	c.sealLedger(ledgerF, ledgerC)
	hasSentSealed := false
	c.onBlock = func(output *blockOutput) {
		for _, sent := range output.messages {
			hasSentSealed = hasSentSealed || wire.PeekKind(sent.encoded) == message.KindSealed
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
	c := newRetirementCase(t, ledger.LatestRulesVersion)
	c.submitIncompleteSplit(ledgerF, &c.ofAlice, &c.ofBob)
	c.deliverMessages()
	c.nodes[ledgerF].ExhaustBudget()
	c.sealLedger(ledgerF, ledgerF) // It compares two executions of the block.
	c.deliverMessages()
	if view := c.nodes[ledgerA].ReadReceipt(c.ofAlice.ID); view.Status != message.StatusActive {
		t.Errorf("the input has status %v, expected ACTIVE", view.Status)
	}
}

func TestSealedFollowsAReturnToAnAdmittedIssuer(t *testing.T) {
	n := newNetwork(t, make([]proof.Policies, 3), label.Set{}, 0)
	manifest := newManifest(make([]proof.Policies, 4))
	n.addLedger(manifest, true, 0)
	n.updateManifests(manifest, ledgerF)
	n.runOrder(n.buildOrder(ledgerB, n.settleOrder(ledgerF, n.issueStates(ledgerC, 1))))
	n.advanceTime(10*time.Second, label.Set{}, n.deliverMessages)
	n.updateManifests(manifest, ledgerB)
	n.sealLedger(ledgerF, ledgerB)
	if count := len(n.listMessagesBeforeSealed(route{ledgerB, ledgerC}, message.KindReturn)); count != 1 {
		t.Errorf("%d Returns precede Sealed, expected 1", count)
	}
	n.advanceTime(time.Minute, label.Set{}, n.deliverMessages)
	if parkedCount, heldCount := n.nodes[ledgerC].CountRecords().ParkedSteps, n.nodes[ledgerB].countHeldStatements(); parkedCount+heldCount > 0 {
		t.Errorf("%d steps are parked and %d Exports are held, expected none", parkedCount, heldCount)
	}
}

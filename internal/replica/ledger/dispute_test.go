package ledger_test

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/ledger/issuer"
	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// TestLiarPostponesDisputeUpToTimeout has a liar that ignores each Probe and sends a Tick every second.
func TestLiarPostponesDisputeUpToTimeout(t *testing.T) {
	const issuerID, liar, victim = 0, 1, 2
	for imitatesBacklog, timeout := range map[bool]time.Duration{false: block.SilenceTimeout, true: block.BacklogTimeout} {
		n := newNetwork(t, make([]proof.Policies, 3), label.NewSet(liar), 0)
		n.blocked[route{issuerID, liar}] = true
		states := []receipt.State{byzantine.InventState(liar, issuerID, receipt.PublicKey{2}, 0)}
		n.enqueueForgery(liar, victim, n.buildFastOrder(victim, states).buildExport(states...))
		tick := sentMessage{to: issuerID, encoded: []byte{byte(message.KindTick)}, sendTime: startTime}
		for n.nodes[victim].ReadReceipt(states[0].ID).Label.DisputedBy.IsEmpty() && n.now.Sub(startTime) < time.Hour {
			if !imitatesBacklog {
				tick.sendTime = n.now
			}
			n.enqueueMessage(liar, tick)
			n.deliverMessages()
			n.advanceTime(time.Second, label.Set{}, n.deliverMessages)
		}
		if actual, expected := n.now.Sub(startTime), timeout+issuer.DisputeDelay+time.Second; actual != expected {
			t.Errorf("imitatesBacklog=%t: the dispute took %s, expected %s", imitatesBacklog, actual, expected)
		}
	}
}

func TestDisputesOfAFloodSpanBlocks(t *testing.T) {
	const issuerID, liar, victim, orderCount, maxBlockDisputes = 0, 1, 2, 4, 2048
	n := newNetwork(t, make([]proof.Policies, 3), label.NewSet(liar), 0)
	for order := range uint64(orderCount) {
		var invented []receipt.State
		for number := range uint64(1000) {
			invented = append(invented, byzantine.InventState(liar, issuerID, receipt.PublicKey{2}, order<<32|number))
		}
		n.forgeExport(liar, victim, invented)
	}
	n.onBlock = func(output *blockOutput) {
		if len(output.messages) > maxBlockDisputes {
			t.Fatalf("a block sends %d messages, limit is %d", len(output.messages), maxBlockDisputes)
		}
	}
	n.advanceTime(issuer.DisputeDelay+time.Second, label.Set{}, n.deliverMessages)
	n.requireNoError(n.checker.CheckDetection(n.honest))
}

func TestDisputeReachesEndOfLongChain(t *testing.T) {
	const issuerID, liar, victim, transferCount = 0, 1, 2, 1100
	n := newNetwork(t, make([]proof.Policies, 3), label.NewSet(liar), 0)
	invented := byzantine.InventState(liar, issuerID, receipt.PublicKey{2}, 0)
	n.forgeExport(liar, victim, []receipt.State{invented})
	for range transferCount {
		n.runOrder(n.buildFastOrder(victim, []receipt.State{n.nodes[victim].ReadReceipt(invented.ID).State}))
	}
	n.advanceTime(issuer.DisputeDelay+time.Second, label.Set{}, n.deliverMessages)
	n.requireNoError(n.checker.CheckDetection(n.honest))
}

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

func init() {
	// The sender withholds the messages that it has queued, and its later ones still arrive.
	scriptCommands["discard-messages"] = func(s *script, a *arguments) { delete(s.queues, route{a.getLedger("from"), a.getLedger("to")}) }
}

// TestLiarPostponesDisputeUpToTimeout has a liar that ignores each Probe and sends a Tick every second.
func TestLiarPostponesDisputeUpToTimeout(t *testing.T) {
	const issuer, liar, victim = 0, 1, 2
	for imitatesBacklog, timeout := range map[bool]time.Duration{false: block.SilenceTimeout, true: block.BacklogTimeout} {
		n := newNetwork(t, make([]proof.Policies, 3), label.NewSet(liar), 0)
		n.blocked[route{issuer, liar}] = true
		states := []receipt.State{byzantine.InventState(liar, issuer, receipt.PublicKey{2}, 0)}
		_, request := n.buildOrder(victim, states)
		export := byzantine.ForgeStatement(message.KindExport, request, states, label.Set{})
		n.enqueueMessage(liar, sentMessage{to: victim, encoded: export.Encoded, sendTime: n.now})
		tick := sentMessage{to: issuer, encoded: []byte{byte(message.KindTick)}, sendTime: startTime}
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
	const issuer, liar, victim, orderCount, maxBlockDisputes = 0, 1, 2, 4, 2048
	n := newNetwork(t, make([]proof.Policies, 3), label.NewSet(liar), 0)
	for order := range uint64(orderCount) {
		var invented []receipt.State
		for number := range uint64(1000) {
			invented = append(invented, byzantine.InventState(liar, issuer, receipt.PublicKey{2}, order<<32|number))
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
	const issuer, liar, victim, transferCount = 0, 1, 2, 1100
	n := newNetwork(t, make([]proof.Policies, 3), label.NewSet(liar), 0)
	invented := byzantine.InventState(liar, issuer, receipt.PublicKey{2}, 0)
	n.forgeExport(liar, victim, []receipt.State{invented})
	for range transferCount {
		_, request := n.buildOrder(victim, []receipt.State{n.nodes[victim].ReadReceipt(invented.ID).State})
		n.requireNoError(n.submitRequest(victim, request, false))
		n.deliverMessages()
	}
	n.advanceTime(issuer.DisputeDelay+time.Second, label.Set{}, n.deliverMessages)
	n.requireNoError(n.checker.CheckDetection(n.honest))
}

package ledger_test

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestRelaxedPolicySettlesBacklogInBoundedBlocks(t *testing.T) {
	const issuer, source, destination, basketSize = 0, 1, 2, 500
	n := newNetwork(t, []proof.Policies{destination: proof.DefaultPolicies()}, label.Set{}, 0)
	var orders [][]byte
	for len(orders) <= ledger.MaxScannedWaitingOrders {
		for _, state := range n.settleOrder(source, n.issueStates(issuer, basketSize)) {
			_, request := n.buildOrder(destination, []receipt.State{state})
			orders = append(orders, request.AppendTo(nil))
		}
	}
	requireSavedCount := func(expected int) {
		t.Helper()
		if actual := n.nodes[destination].CountRecords().Receipts; actual != expected {
			t.Fatalf("the destination has %d receipts, expected %d", actual, expected)
		}
	}
	n.blocked[route{issuer, destination}] = true
	n.executeBlock(source, n.nodes[source].PrepareRequests(orders, true), nil)
	n.deliverMessages()
	requireSavedCount(0)

	relaxation := &message.Request{Kind: message.RequestSetPolicy, Policy: message.Policy{Version: 1}}
	n.addressRequest(destination, relaxation)
	n.requireNoError(n.submitRequest(destination, relaxation, true))
	requireSavedCount(ledger.MaxScannedWaitingOrders)
	n.advanceTime(time.Second, label.Set{}, n.deliverMessages)
	requireSavedCount(len(orders))
}

package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestRelaxedPolicySettlesBacklogInBoundedBlocks(t *testing.T) {
	const issuer, source, destination, orderCount = 0, 1, 2, 120
	n := newBudgetedNetwork(t, 3)
	setPolicy := func(policy message.Policy) {
		request := &message.Request{Kind: message.RequestSetPolicy, Policy: policy}
		n.addressRequest(destination, request)
		n.requireNoError(n.submitRequest(destination, request, true))
	}
	setPolicy(message.Policy{Version: 1, RequireConfirmed: true})
	states := n.settleOrder(source, n.issueStates(issuer, orderCount))
	counts := n.countEvents()
	n.blocked[route{issuer, destination}] = true
	for index := range states {
		n.runOrder(n.buildFastOrder(destination, states[index:][:1], buildLargeSplit(&states[index], receipt.MaxOutputs)))
	}
	if counts[message.EventSettled] > 0 {
		t.Fatalf("event counts are %v before the change, expected no settlement", counts)
	}
	setPolicy(message.Policy{Version: 2})
	n.advanceTime(0, label.Set{}, func() {})
	if counts[message.EventSettled] != orderCount {
		t.Errorf("event counts are %v, expected %d settlements", counts, orderCount)
	}
}

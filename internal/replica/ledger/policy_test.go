package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/ledger/block"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func (n *network) setPolicy(id label.LedgerID, policy message.Policy) {
	request := &message.Request{Kind: message.RequestSetPolicy, Policy: policy}
	n.addressRequest(id, request)
	n.requireNoError(n.submitRequest(id, request, true))
}

// Another ledger controls the number of waiting orders.
func TestPolicyChangeLeavesALargeBacklogToItsTimers(t *testing.T) {
	const issuer, source, destination, orderCount, budgetedCount = 0, 1, 2, 100, 16
	n := newNetwork(t, []proof.Policies{destination: proof.DefaultPolicies()}, label.Set{}, 0)
	n.replaceNode(destination, 0, budgetedCount*block.RecordWorkBytes, table.Options{})
	n.blocked[route{issuer, destination}] = true
	for state := range slices.Chunk(n.settleOrder(source, n.issueStates(issuer, orderCount)), 1) {
		n.runOrder(n.buildFastOrder(destination, state))
	}
	counts := n.countEvents()
	n.setPolicy(destination, message.Policy{Version: 1})
	for index, expected := range []int{budgetedCount, orderCount} {
		n.advanceTime(time.Duration(index)*5*time.Second, label.Set{}, func() {})
		if counts[message.EventSettled] != expected {
			t.Fatalf("event counts are %v, expected %d settlements", counts, expected)
		}
	}
}

func TestRelaxedPolicySettlesBacklogInBoundedBlocks(t *testing.T) {
	const issuer, source, destination, orderCount = 0, 1, 2, 120
	n := newBudgetedNetwork(t, 3)
	n.setPolicy(destination, message.Policy{Version: 1, RequireConfirmed: true})
	states := n.settleOrder(source, n.issueStates(issuer, orderCount))
	counts := n.countEvents()
	n.blocked[route{issuer, destination}] = true
	for index := range states {
		n.runOrder(n.buildFastOrder(destination, states[index:][:1], buildLargeSplit(&states[index], receipt.MaxOutputs)))
	}
	if counts[message.EventSettled] > 0 {
		t.Fatalf("event counts are %v before the change, expected no settlement", counts)
	}
	n.setPolicy(destination, message.Policy{Version: 2})
	n.advanceTime(0, label.Set{}, func() {})
	if counts[message.EventSettled] != orderCount {
		t.Errorf("event counts are %v, expected %d settlements", counts, orderCount)
	}
}

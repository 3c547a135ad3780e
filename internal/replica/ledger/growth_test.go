package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestGrowthCoversInputsOfPendingOrders(t *testing.T) {
	const issuer, destination = 0, 1
	n := newNetwork(t, make([]proof.Policies, 2), label.Set{}, 0)
	states := n.issueStates(issuer, 1)
	pending := n.buildOrder(issuer, states)
	outputs, err := receipt.ApplyOrder(pending.id, &pending.request.Order, states)
	n.requireNoError(err)
	split := n.buildOrder(issuer, outputs, buildLargeSplit(&outputs[0], 2)).request
	export := n.buildOrder(destination, outputs).request
	for name, request := range map[string]*message.Request{"split": split, "export": export} {
		if growth := n.nodes[issuer].ComputeGrowth(request.AppendTo(nil)); !growth.AddedIssuers.Contains(issuer) {
			t.Errorf("the growth of the %s is %+v, expected it to name issuer %d", name, growth, issuer)
		}
	}
	n.submitOrder(pending)
	n.requireNoError(n.submitRequest(issuer, export, true))
	if growth := n.nodes[issuer].ComputeGrowth(export.AppendTo(nil)); !growth.AddedIssuers.IsEmpty() {
		t.Errorf("the growth of a retry is %+v, expected none", growth)
	}
}

func TestOnlyItsOwnGrowthMakesAnIssuerOversized(t *testing.T) {
	const holder, firstIssuer, secondIssuer, memoryBytes = 0, 1, 2, 100 * 320
	n := newNetwork(t, make([]proof.Policies, 3), label.Set{}, 0)
	for _, step := range []struct {
		issuer       label.LedgerID
		receiptCount int
		expected     label.Set
	}{{firstIssuer, 44, label.Set{}}, {secondIssuer, 10, label.Set{}}, {secondIssuer, 12, label.Set{}}, {secondIssuer, 8, label.NewSet(secondIssuer)}} {
		n.settleOrder(holder, n.issueStates(step.issuer, step.receiptCount))
		if actual := n.nodes[holder].ListOversizedIssuers(memoryBytes, 0); actual != step.expected {
			t.Fatalf("the oversized issuers are %v after the step %+v", actual, step)
		}
	}
}

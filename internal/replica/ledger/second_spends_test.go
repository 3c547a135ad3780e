package ledger_test

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestIssuerListsOnlyTheParkedStepsThatSpendAStateAgain(t *testing.T) {
	const issuer, liar, buyer, victim = 0, 1, 2, 3
	for name, test := range map[string]struct {
		// prepare returns the state that the liar exports to victim.
		prepare       func(n *network, held []receipt.State) receipt.State
		expectedCount int
	}{
		"reserved": {func(n *network, held []receipt.State) receipt.State {
			n.blocked[route{buyer, issuer}] = true
			n.runOrder(n.buildOrder(buyer, held))
			return held[0]
		}, 1},
		"transferred": {func(n *network, held []receipt.State) receipt.State {
			n.settleOrder(buyer, held)
			return held[0]
		}, 1},
		"back at its issuer": {func(n *network, held []receipt.State) receipt.State {
			n.settleOrder(issuer, n.settleOrder(buyer, held))
			return held[0]
		}, 1},
		"split": {func(n *network, held []receipt.State) receipt.State {
			n.settleOrder(buyer, held, buildLargeSplit(&held[0], 2))
			return held[0]
		}, 1},
		"ahead of its settlement": {func(n *network, held []receipt.State) receipt.State {
			held[0].Version++
			return held[0]
		}, 0},
		"invented": {func(*network, []receipt.State) receipt.State { return byzantine.InventState(liar, issuer, alice, 0) }, 0},
	} {
		n := newNetwork(t, make([]proof.Policies, 4), label.NewSet(liar), 0)
		exported := test.prepare(n, n.settleOrder(liar, n.issueStates(issuer, 1)))
		n.enqueueForgery(liar, issuer, n.buildOrder(victim, []receipt.State{exported}).buildExport(exported))
		n.deliverRoute(route{liar, issuer}, 1)
		listed := slices.Compact(n.nodes[issuer].ListSecondSpends()) // The block is executed twice.
		if parkedCount := n.nodes[issuer].CountRecords().ParkedSteps; parkedCount != 1 || len(listed) != test.expectedCount {
			t.Errorf("%s: %d of %d parked steps are listed, expected %d of 1", name, len(listed), parkedCount, test.expectedCount)
		}
	}
}

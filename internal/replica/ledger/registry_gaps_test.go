package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func TestRegistryMayLackOutputsOnlyAfterFastSales(t *testing.T) {
	const issuer, confirming, fast, other = 0, 1, 2, 3
	strict := proof.Policies{RequireConfirmed: true}
	n := newNetwork(t, []proof.Policies{strict, strict, {}, strict}, label.Set{}, 0)
	requireGap := func(unavailable label.LedgerID, expected bool) {
		t.Helper()
		if mayLack, _ := n.nodes[issuer].MayLackSoldOutputs(label.NewSet(unavailable)); mayLack != expected {
			t.Fatalf("mayLack is %t while ledger %d is unavailable, expected %t", mayLack, unavailable, expected)
		}
	}
	states := n.issueStates(issuer, 2)
	requireGap(fast, false)

	n.submitOrder(n.buildTransfers(confirming, states[0]))
	requireGap(fast, true)
	requireGap(confirming, false)

	n.submitOrder(n.buildFastOrder(confirming, states[1:]))
	requireGap(confirming, true)
	requireGap(other, false)
	n.deliverMessages()
	requireGap(confirming, false)
}

package ledger_test

import (
	"testing"

	"github.com/tevora-clearing/tessera/internal/clients/retirement"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

func TestEstimateCountsOpenOrdersInMemoryAndOnDisk(t *testing.T) {
	const orderCount = 400
	n := newNetwork(t, make([]proof.Policies, 4), label.Set{}, 0)
	n.useDiskOverflow(ledgerA, 4<<10)
	n.blocked[route{ledgerA, ledgerF}] = true
	for _, state := range n.issueStates(ledgerA, orderCount) {
		n.runOrder(n.buildOrder(ledgerF, []receipt.State{state}))
	}
	estimate, err := retirement.EstimateReclaims(t.Context(), n.newAuthority().newConfig(), ledgerF)
	n.requireNoError(err)
	report, err := n.newAuthority().retireLedgers(label.NewSet(ledgerF))
	if err != nil || estimate.ReclaimedCount != orderCount || report.ReclaimedCount != orderCount {
		t.Errorf("%d receipts were estimated and %d reclaimed with error %v, expected %d", estimate.ReclaimedCount, report.ReclaimedCount, err, orderCount)
	}
}

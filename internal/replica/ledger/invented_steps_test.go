package ledger_test

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/byzantine"
	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// The issuer knows that the liar never had these receipts, but nothing limits the liar until the authority declares it faulty.
func TestInventedStepsOfOneLedgerAreBounded(t *testing.T) {
	knownbug.ExpectFailure(t, "no quota counts them", func(t *testing.T) {
		const issuer, liar, stepCount = 0, 1, 100
		n := newNetwork(t, make([]proof.Policies, 2), label.NewSet(liar), 0)
		for number := range uint64(stepCount) {
			n.forgeExport(liar, issuer, []receipt.State{byzantine.InventState(liar, issuer, receipt.PublicKey{2}, number)})
			n.advanceTime(time.Minute, label.Set{}, n.deliverMessages)
		}
		if count := n.nodes[issuer].CountRecords().ParkedSteps; count >= stepCount && n.nodes[issuer].CountFaultyBytes(liar) == 0 {
			t.Errorf("the issuer keeps %d disputed steps, and no quota counts them", count)
		}
	})
}

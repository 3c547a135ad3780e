package gossip

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
)

func TestForkAtDisjointHeightsIsFound(t *testing.T) {
	knownbug.ExpectFailure(t, "evidence found is false", func(t *testing.T) {
		network, first, second := newTestNetwork(t), prooftest.Chain{Ledger: thirdParty}, prooftest.Chain{Ledger: thirdParty}
		second.AddEmptyBlocks(2 * proof.MaxDeliveryLinks)
		network.deliverBlock(&first, 0)
		network.deliverBlock(&second, 1)
		network.runFor(time.Minute)
		network.expectEvidence(true)
	})
}

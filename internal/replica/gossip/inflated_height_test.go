package gossip

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/knownbug"
	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func TestInflatedHeightHidesNoLaterFork(t *testing.T) { checkForkAfterInflatedHeight(t, false) }

func TestRepeatedInflatedHeightHidesNoFork(t *testing.T) {
	knownbug.ExpectFailure(t, "evidence found is false", func(t *testing.T) { checkForkAfterInflatedHeight(t, true) })
}

// checkForkAfterInflatedHeight follows each branch with another inflated header if isRepeated.
func checkForkAfterInflatedHeight(t *testing.T, isRepeated bool) {
	network, inflated := newTestNetwork(t), prooftest.Chain{Ledger: thirdParty}
	inflated.AddEmptyBlocks(2 * proof.MaxDeliveryLinks)
	for receiver := range thirdParty {
		network.deliverBlock(&inflated, receiver)
	}
	network.runFor(3 * time.Second)
	network.expectEvidence(false)
	for receiver := range label.LedgerID(2) {
		delivery := (&prooftest.Chain{Ledger: thirdParty}).SendMessages(receiver, []byte("message"))
		delivery.FirstSequence = 1
		for _, replica := range network.getLedger(receiver) {
			replica.ObserveDelivery(delivery)
		}
		if isRepeated {
			network.deliverBlock(&inflated, receiver)
		}
	}
	network.runFor(3 * time.Second)
	network.expectEvidence(true)
}

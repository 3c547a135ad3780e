package gossip

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

func TestInflatedHeightHidesNoLaterFork(t *testing.T) { checkForkAfterInflatedHeight(t, false) }

func TestRepeatedInflatedHeightHidesNoFork(t *testing.T) { checkForkAfterInflatedHeight(t, true) }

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
			replica.archive = append(replica.archive, Segment{delivery.Certified, delivery.Links})
			replica.ObserveDelivery(delivery)
		}
		if isRepeated {
			network.deliverBlock(&inflated, receiver)
		}
	}
	network.runFor(3 * time.Second)
	network.expectEvidence(true)
}

func TestSummaryWithAnotherSegmentIsNoAnswer(t *testing.T) {
	network, own, other := newTestNetwork(t), prooftest.Chain{}, prooftest.Chain{Ledger: thirdParty}
	network.deliverBlock(&own, 1)
	network.deliverBlock(&other, 1)
	restarted, sender := network.replicas[0], network.getLedger(1)[0]
	restarted.Node = NewNode(restarted.id, restarted.keyring, restarted, DefaultOptions(), [32]byte{}, network.now)
	// The sender has received the poll, and its reply is lost.
	peer := sender.findPeer(restarted.id)
	peer.version, peer.acknowledged = restarted.version, 0
	sender.sendSummary(peer, false, &sender.archive[1])
	network.events[0]()
	if restarted.findPeer(sender.id).hasAnswered {
		t.Fatal("a summary without the replica's own certificate counts as an answer")
	}
}

package channel

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

// queueDeliveries gives the leader and a follower of ledger 0 three deliveries of
// one message each. Only the last one acknowledges ledger 0's message.
func queueDeliveries(t *testing.T) (receiver *testLedger, follower *Endpoint) {
	network := newTestNetwork(t, 2, DefaultOptions())
	receiver, sender := network.ledgers[0], network.ledgers[1]
	receiver.commitBlock(true, 1)
	if err := network.deliverPacket(network.takePackets()[0]); err != nil {
		t.Fatal(err)
	}
	sender.commitDeliveries(nil, true, 0)
	sender.commitDeliveries(nil, true, 0)
	sender.commitBlock(true, 0)
	for _, sent := range network.takePackets() {
		for sent.to.Index = range 2 {
			if err := network.deliverPacket(sent); err != nil {
				t.Fatal(err)
			}
		}
	}
	return receiver, receiver.endpoints[1]
}

func TestAcknowledgementBehindBacklogIsNotTimed(t *testing.T) {
	receiver, follower := queueDeliveries(t)
	receiver.network.now = receiver.network.now.Add(time.Second)
	receiver.commitDeliveries(receiver.getLeader().SelectDeliveries(1), false)
	if since, _ := follower.OldestPending(); since != receiver.network.now {
		t.Errorf("the channel is pending since %d, expected the time of its last commit, %d", since, receiver.network.now)
	}
}

func TestRepeatedAndEarlyDeliveriesHaveNoNewMessages(t *testing.T) {
	receiver, follower := queueDeliveries(t)
	queued := follower.SelectDeliveries(1 << 20)
	receiver.commitDeliveries(queued[:1], false)
	sizes := follower.MeasureNewMessages([]*proof.Delivery{queued[0], queued[2], queued[1], queued[1]})
	if expected := []int{0, 0, len(queued[1].Batches[0].Messages[0]), 0}; !slices.Equal(sizes, expected) {
		t.Errorf("the new messages have %v bytes, expected %v", sizes, expected)
	}
}

func TestPeerIsActiveOnlyAfterRecentBatches(t *testing.T) {
	receiver, follower := queueDeliveries(t)
	for _, step := range []struct{ blockCount, expectedCount int }{{0, 0}, {64, 1}, {1, 0}} {
		for range step.blockCount {
			receiver.commitBlock(false)
		}
		if count := follower.CountActivePeers(); count != step.expectedCount {
			t.Errorf("%d peers are active at height %d, expected %d", count, receiver.certified.Header.Height, step.expectedCount)
		}
	}
}

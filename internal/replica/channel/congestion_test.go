package channel

import (
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/label"
)

func TestOnlySlowPeerIsCongested(t *testing.T) {
	network := newTestNetwork(t, 3, DefaultOptions())
	sender := network.ledgers[0]
	deliverTo := func(receiver label.LedgerID, packets []packet) {
		for _, p := range packets {
			if p.to.Ledger == receiver {
				if err := network.deliverPacket(p); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	sender.commitBlock(true, 1, 2)
	firstPackets := network.takePackets()
	sender.commitBlock(true, 1, 2)

	// Ledger 1 acknowledges only the first batch, and late. Ledger 2 stays silent.
	network.now = network.now.Add(congestionDelay + time.Second)
	deliverTo(1, firstPackets)
	network.ledgers[1].commitBlock(true, 0)
	deliverTo(0, network.takePackets())
	sender.commitBlock(false)
	if congested := sender.getLeader().FindCongestedPeers(); congested != label.NewSet(1) {
		t.Fatalf("congested peers are %v, expected only ledger 1", congested)
	}

	network.runFor(30 * time.Second)
	if congested := sender.getLeader().FindCongestedPeers(); !congested.IsEmpty() {
		t.Fatalf("congested peers are %v after the backlog drained, expected none", congested)
	}
}

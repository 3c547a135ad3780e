package channel

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
)

func (n *testNetwork) deliverAll(packets []packet) {
	n.t.Helper()
	for _, p := range packets {
		if err := n.deliverPacket(p); err != nil {
			n.t.Fatal(err)
		}
	}
}

func TestConsecutiveDeliveriesShareOneProof(t *testing.T) {
	random, network := rand.New(rand.NewPCG(1, 1)), newTestNetwork(t, 2, DefaultOptions())
	sender, receiver := network.ledgers[0], network.ledgers[1]
	for range 50 {
		linkedHeight := receiver.getLeader().GetLinkedHeight(sender.id)
		for range 1 + random.IntN(5) {
			// A held batch leaves under a later header, so the next delivery's links overlap with it.
			isUrgent := random.IntN(2) == 0
			sender.commitBlock(isUrgent, receiver.id)
			for range random.IntN(4) {
				sender.commitBlock(false)
			}
			network.now = network.now.Add(DefaultOptions().BusyHoldTime / 4)
			sender.advanceEndpoints()
		}
		sender.commitBlock(true, receiver.id)
		network.deliverAll(network.takePackets())
		selected := receiver.getLeader().SelectDeliveries(1 << 20)
		if len(selected) != 1 || selected[0].Links.BaseHeight(&selected[0].Certified.Header) != linkedHeight {
			t.Fatalf("selected %d deliveries, expected one that links to height %d", len(selected), linkedHeight)
		}
		receiver.commitDeliveries(selected, true, sender.id)
		network.deliverAll(network.takePackets())
		sender.commitBlock(false)
		network.expectDelivered()
	}
	network.runFor(5 * time.Second)
	network.expectIdle()
}

func TestProposedDeliveryIsNotCombined(t *testing.T) {
	network := newTestNetwork(t, 2, DefaultOptions())
	sender, leader := network.ledgers[0], network.ledgers[1].getLeader()
	for sequence := range uint64(2) {
		sender.commitBlock(true, 1)
		network.deliverAll(network.takePackets())
		selected := leader.SelectDeliveries(1 << 20)
		if len(selected) != 1 || selected[0].FirstSequence != sequence {
			t.Fatalf("selected %d deliveries, expected one that starts at batch %d", len(selected), sequence)
		}
		leader.MarkProposed(selected)
	}
}

// Each delivery is valid alone. A combination would be invalid, and dropping it would hide the lie or get the leader replaced.
func TestDeliveriesOfDishonestLedgerStaySeparate(t *testing.T) {
	for name, testCase := range map[string]struct {
		from    proof.ReplicaID
		falsify func(first *proof.Delivery)
	}{
		"fork": {proof.ReplicaID{}, func(first *proof.Delivery) {
			first.Certified.Header.Time++
			first.Certified = prooftest.CertifyHeader(first.Certified.Header, 0)
		}},
		"forwarded": {proof.ReplicaID{Ledger: 1, Index: 1}, func(*proof.Delivery) {}},
	} {
		network := newTestNetwork(t, 2, DefaultOptions())
		network.ledgers[0].commitBlock(true, 1)
		network.ledgers[0].commitBlock(true, 1)
		packets := network.takePackets()
		first := mustParse(t, packets[0])
		testCase.falsify(first)
		packets[0].frame, packets[0].from, packets[1].from = first.AppendTo([]byte{0}), testCase.from, testCase.from
		network.deliverAll(packets)
		if selected := network.ledgers[1].getLeader().SelectDeliveries(1 << 20); len(selected) != 2 {
			t.Errorf("%s: selected %d deliveries, expected 2", name, len(selected))
		}
	}
}

func TestCombinedBatchesKeepTheirArrivals(t *testing.T) {
	network := newTestNetwork(t, 2, DefaultOptions())
	leader := network.ledgers[1].getLeader()
	for range 3 {
		network.now = network.now.Add(time.Millisecond)
		network.ledgers[0].commitBlock(true, 1)
		network.deliverAll(network.takePackets())
		leader.SelectDeliveries(1 << 20)
	}
	for index, batch := range leader.SelectDeliveries(1 << 20)[0].Batches {
		height, receivedAt := leader.FindArrival(0, 3, batch.Time)
		if age := network.now.Sub(receivedAt); height != uint64(index+1) || age != time.Duration(2-index)*time.Millisecond {
			t.Errorf("batch %d arrived %v ago under height %d, expected %d ms and height %d", index, age, height, 2-index, index+1)
		}
	}
}

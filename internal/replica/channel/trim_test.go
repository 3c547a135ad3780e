package channel

import (
	"testing"

	"github.com/tevora-clearing/tessera/proof"
)

func TestPaddedDeliveriesAreTrimmed(t *testing.T) {
	for _, deliveriesPerBlock := range []int{1, 4} {
		network := newTestNetwork(t, 2, DefaultOptions())
		sender, receiver := network.ledgers[0], network.ledgers[1]
		for range 3 * maxSurplusLinks {
			for range deliveriesPerBlock {
				// The sender gets no acknowledgement, so this frame has all of its batches and links.
				sender.commitBlock(true, receiver.id)
				frame, _, _ := sender.endpoints[3].encodeBatches(receiver.id, 0)
				if err := network.deliverPacket(packet{proof.ReplicaID{Index: 3}, receiver.getLeader().config.ID, frame}); err != nil {
					t.Fatal(err)
				}
			}
			// Padded deliveries would soon exceed this size.
			selected := receiver.getLeader().TrimDeliveries(receiver.getLeader().SelectDeliveries(deliveriesPerBlock << 10))
			for _, delivery := range selected {
				if len(delivery.Batches) != 1 || len(delivery.Links.Bodies) != 0 {
					t.Fatalf("a delivery has %d batches and %d links, expected 1 and 0", len(delivery.Batches), len(delivery.Links.Bodies))
				}
			}
			receiver.commitDeliveries(selected, false)
			network.expectDelivered()
		}
	}
}

func TestTrimmedDeliveryKeepsItsNewLinks(t *testing.T) {
	const idleBlockCount = 2 * maxSurplusLinks
	network := newTestNetwork(t, 2, DefaultOptions())
	sender, receiver := network.ledgers[0], network.ledgers[1]
	for sequence := range uint64(3) {
		for range idleBlockCount {
			sender.commitBlock(false)
		}
		sender.commitBlock(true, receiver.id)
		frame, _, _ := sender.getLeader().encodeBatches(receiver.id, sequence)
		padded := mustParse(t, packet{frame: frame})
		sender.state.readLinks(&padded.Links, 0, sender.certified.Header.Height)
		selected := receiver.getLeader().TrimDeliveries([]*proof.Delivery{padded})
		if linkCount := len(selected[0].Links.Bodies); linkCount != idleBlockCount {
			t.Errorf("delivery %d has %d links, expected %d", sequence, linkCount, idleBlockCount)
		}
		receiver.commitDeliveries(selected, false)
	}
	network.expectDelivered()
}

package channel

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/proof"
)

func TestBackgroundVerificationRemovesAForgedDeliveryBeforeTheSelection(t *testing.T) {
	for _, finishedTaskCount := range []int{0, 1, 2} {
		network := newTestNetwork(t, 2, DefaultOptions())
		for range backgroundDeliveries {
			network.ledgers[0].commitBlock(true, 1)
		}
		packets, receiver := network.takePackets(), network.ledgers[1]
		forged := packet{proof.ReplicaID{Index: 3}, packets[0].to, slices.Clone(packets[0].frame)}
		forged.frame[len(forged.frame)-1]++
		for _, p := range slices.Insert(packets, 0, forged) {
			if err := network.deliverPacket(p); err != nil {
				t.Fatal(err)
			}
		}
		receiver.advanceEndpoints()
		if len(receiver.backgroundTasks) != 2 {
			t.Fatalf("%d functions are queued, expected the work and the end of one task", len(receiver.backgroundTasks))
		}
		for _, task := range receiver.backgroundTasks[:finishedTaskCount] {
			task()
		}
		receiver.commitBlock(false)
		network.expectDelivered()
		if count := receiver.getLeader().Counters.DeliveriesRejected; count != 1 {
			t.Errorf("%d deliveries are rejected, expected 1", count)
		}
	}
}

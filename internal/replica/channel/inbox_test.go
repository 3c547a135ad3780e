package channel

import (
	"slices"
	"testing"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
)

func TestQueueChargesTheDecodedSize(t *testing.T) {
	network := newTestNetwork(t, 2, DefaultOptions())
	leader := network.ledgers[0].getLeader()
	for sequence, batchCount := range []int{100, 100, 100, 100, proof.MaxDeliveryBatches} {
		delivery := (&prooftest.Chain{Ledger: 1}).SendMessages(0, nil)
		delivery.FirstSequence = uint64(100 - sequence)
		delivery.Batches = slices.Repeat([]proof.Batch{{Messages: make([][]byte, proof.MaxBatchMessages)}}, batchCount)
		_ = leader.HandleDelivery(network.now, proof.ReplicaID{Index: 1}, delivery.AppendTo(nil))
	}
	headerBytes := 0
	for _, queued := range leader.queues[1].entries {
		headerBytes += len(queued.Batches) * proof.MaxBatchMessages * 24
	}
	if limit := 2*DefaultOptions().WindowBytes + queuedProofBytes; headerBytes == 0 || headerBytes > limit {
		t.Errorf("the queued messages have %d bytes of slice headers, expected 1 to %d", headerBytes, limit)
	}
}

func TestAcknowledgementWaitsForAnotherReasonToPropose(t *testing.T) {
	for _, isNewView := range []bool{false, true} {
		network := newTestNetwork(t, 2, DefaultOptions())
		sender, receiver, delay := network.ledgers[0], network.ledgers[1], DefaultOptions().AcknowledgeDelay
		sender.commitBlock(true, 1)
		network.deliverAll(network.takePackets())
		if isNewView {
			receiver.setView(proof.ReplicaCount)
		}
		receiver.commitBlock(false)
		network.now = network.now.Add(DefaultOptions().HoldTime + delay)
		receiver.advanceEndpoints()
		network.deliverAll(network.takePackets())

		leader := sender.getLeader()
		next := leader.Advance(network.now)
		if _, isPending := leader.OldestPending(); isPending != isNewView || leader.HasUnproposedDelivery() != isNewView {
			t.Errorf("isNewView is %t, but the acknowledgement is pending: %t", isNewView, isPending)
		}
		if selected := leader.SelectDeliveries(1 << 20); len(selected) != 1 {
			t.Errorf("a block takes %d deliveries, expected the acknowledgement", len(selected))
		}
		if !isNewView && next != network.now.Add(delay) {
			t.Errorf("the next timer is in %v, expected %v", next.Sub(network.now), delay)
		}
		leader.Advance(network.now.Add(delay))
		if _, isPending := leader.OldestPending(); !isPending {
			t.Errorf("the acknowledgement is not pending after %v", delay)
		}
	}
}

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

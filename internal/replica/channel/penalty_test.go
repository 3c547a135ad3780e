package channel

import (
	"slices"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/internal/testkit/prooftest"
	"github.com/tevora-clearing/tessera/proof"
)

// newPenaltyNetwork returns a network whose ledger 1 has received one batch of ledger 0, and the delivery of the second.
func newPenaltyNetwork(t *testing.T) (*testNetwork, *proof.Delivery) {
	network := newTestNetwork(t, 2, DefaultOptions())
	sender, receiver := network.ledgers[0], network.ledgers[1]
	var deliveries []*proof.Delivery
	for sequence := range uint64(2) {
		sender.commitBlock(true, receiver.id)
		frame, _, _ := sender.getLeader().encodeBatches(receiver.id, sequence)
		deliveries = append(deliveries, mustParse(t, packet{frame: frame}))
	}
	receiver.commitDeliveries(deliveries[:1], false)
	network.now = network.now.Add(time.Minute)
	return network, deliveries[1]
}

func TestInvalidDeliveriesAreRateLimitedPerReplica(t *testing.T) {
	for _, test := range []struct {
		name                     string
		liar                     proof.ReplicaID
		targetIndex              int
		firstSequence            uint64
		batchCount, messageBytes int
	}{
		{"follower", proof.ReplicaID{Index: 3}, 1, 1, 4, 16},
		{"leader", proof.ReplicaID{Index: 3}, 0, 1, 4, 16},
		{"received batch", proof.ReplicaID{Index: 3}, 0, 0, 1, 16},
		{"forwarded", proof.ReplicaID{Ledger: 1, Index: 3}, 0, 1, 4, 0},
		{"never selected", proof.ReplicaID{Index: 3}, 0, 9, 4, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			network, valid := newPenaltyNetwork(t)
			target, forged := network.ledgers[1].endpoints[test.targetIndex], *valid
			forged.FirstSequence = test.firstSequence
			if test.firstSequence == 0 {
				forged.Certified.Certificate.View = 1000 // It would be obsolete otherwise.
			}
			messages := slices.Repeat([][]byte{make([]byte, test.messageBytes)}, proof.MaxBatchMessages)
			forged.Batches = slices.Repeat([]proof.Batch{{Messages: messages}}, test.batchCount)
			for range 50 {
				_ = target.HandleDelivery(network.now, test.liar, forged.AppendTo(nil))
				target.SelectDeliveries(1 << 20)
			}
			if target.HandleDelivery(network.now, test.liar, valid.Encoded) == nil {
				t.Error("the liar's next delivery is accepted, expected it to be dropped")
			}
			if err := target.HandleDelivery(network.now, proof.ReplicaID{}, valid.Encoded); err != nil {
				t.Errorf("another replica's delivery is dropped: %v", err)
			}
			if err := target.HandleDelivery(network.now.Add(time.Second), test.liar, valid.Encoded); err != nil {
				t.Errorf("the liar's valid delivery is dropped after 1s: %v", err)
			}
		})
	}
}

func TestUnknownEpochCausesNoPenalty(t *testing.T) {
	for _, from := range []proof.ReplicaID{{Index: 3}, {Ledger: 1, Index: 3}} {
		network, valid := newPenaltyNetwork(t)
		var chain prooftest.Chain
		chain.SendMessages(1, []byte("first"))
		chain.ChangeKeys()
		early, target := chain.SendMessages(1, []byte("second")), network.ledgers[1].endpoints[1]
		early.FirstSequence = 1
		for range 1000 {
			if target.HandleDelivery(network.now, from, early.AppendTo(nil)) == nil {
				t.Fatal("a delivery of an unknown epoch is accepted")
			}
		}
		if err := target.HandleDelivery(network.now, from, valid.Encoded); err != nil {
			t.Errorf("the delivery of replica %s is dropped: %v", from, err)
		}
	}
}

package proof

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tevora-clearing/tessera/internal/common/batchhash"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
)

// newDelivery computes the channel root one batch and one message at a time.
func newDelivery(firstSequence uint64, messageCounts ...int) *Delivery {
	delivery := &Delivery{FirstSequence: firstSequence}
	var sentRoot Hash
	for _, count := range messageCounts {
		batch := Batch{Time: 5}
		var leaves []Hash
		for index := range count {
			message := fmt.Append(make([]byte, 50*(index%5)), delivery.EndSequence(), index)
			batch.Messages, leaves = append(batch.Messages, message), append(leaves, merkle.HashLeaf(message))
		}
		sentRoot = HashPair(sentRoot, batchhash.ComputeDigest(delivery.EndSequence(), batch.Time, merkle.NewTree(leaves).Root()))
		delivery.Batches = append(delivery.Batches, batch)
	}
	delivery.LeafPath.LeafCount = 1
	delivery.Certified.Header = Header{Height: 1, ChannelsRoot: ChannelLeaf{SentRoot: sentRoot}.Hash()}
	return delivery
}

func TestVerifyInclusionsRejectsOnlyTheDamagedDelivery(t *testing.T) {
	const damagedIndex = 2
	deliveries := []*Delivery{newDelivery(0, 3, 0, 1), newDelivery(7), newDelivery(10, 2, 9), newDelivery(20, 300, 5)}
	deliveries[damagedIndex].Batches[1].Messages[8][0]++
	errs := make([]error, len(deliveries))
	VerifyInclusions(deliveries, errs)
	for index, err := range errs {
		if isDamaged := index == damagedIndex; (err != nil) != isDamaged || errors.Is(deliveries[index].VerifyInclusion(), ErrInvalidProof) != isDamaged {
			t.Errorf("delivery %d: error is %v, expected one only for delivery %d", index, err, damagedIndex)
		}
	}
}

// BenchmarkInclusion reports the time for 20 deliveries of 8 messages.
func BenchmarkInclusion(b *testing.B) {
	deliveries, errs := make([]*Delivery, 20), make([]error, 20)
	for index := range deliveries {
		deliveries[index] = newDelivery(0, 8)
	}
	b.Run("separately", func(b *testing.B) {
		for b.Loop() {
			for index, delivery := range deliveries {
				errs[index] = delivery.VerifyInclusion()
			}
		}
	})
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			VerifyInclusions(deliveries, errs)
		}
	})
}

// newPaddedDelivery returns a delivery whose header commits to its batches through stepCount steps.
func newPaddedDelivery(batchCount, stepCount int) *Delivery {
	delivery, root := new(Delivery), Hash{}
	for sequence := range uint64(batchCount) {
		batch := Batch{Messages: [][]byte{[]byte("message")}}
		delivery.Batches, root = append(delivery.Batches, batch), HashPair(root, batch.ComputeDigest(sequence))
	}
	delivery.Steps, delivery.LeafPath.LeafCount = make([]HashStep, stepCount), 1
	for range stepCount {
		root = HashPair(root, Hash{})
	}
	delivery.Certified.Header = Header{Height: 1, ChannelsRoot: ChannelLeaf{SentRoot: root}.Hash()}
	delivery.Certified.Certificate.Signers = 1<<QuorumSize - 1
	return delivery
}

func TestDeliveryVerifiesOnlyIfItsMessagesAreProvable(t *testing.T) {
	for _, counts := range [][2]int{{1, 2047}, {1, 2048}, {MaxDeliveryBatches, 1024}, {MaxDeliveryBatches, 1025}} {
		// Logged blocks may have any of them, so all must parse.
		delivery, err := ParseDelivery(newPaddedDelivery(counts[0], counts[1]).AppendTo(nil))
		if err != nil {
			t.Fatalf("batch and step counts %v: %v", counts, err)
		}
		inclusionErr := delivery.VerifyInclusion()
		_, statementErr := ParseStatementProof(new(delivery.ProveMessage(0, 0)).AppendTo(nil))
		if (inclusionErr == nil) != (statementErr == nil) {
			t.Errorf("batch and step counts %v: the delivery's error is %v, but its statement's is %v", counts, inclusionErr, statementErr)
		}
	}
}

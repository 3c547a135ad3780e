// Package compaction reduces committed blocks to the form that the archive keeps
// permanently. Only this file loses information: it removes the delivery proofs that a
// later proof of the same channel implies.
package compaction

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// Replicas compare compact entries by digest, so these constants are part of the format.
const (
	// windowBlocks is the length of the ranges of heights within which a delivery may
	// depend on a later one. It bounds the blocks that RestoreProof reads.
	windowBlocks = 64
	// windowBatches is the same for sequence numbers. It bounds the steps that RestoreProof adds.
	windowBatches = 256
	// maxInheritedSteps keeps a restored proof within the step limit of a StatementProof.
	maxInheritedSteps = 1024
)

// GetWindowEnd returns the highest height on which the compact form of the block at height depends.
func GetWindowEnd(height uint64) uint64 {
	return (height + windowBlocks - 1) / windowBlocks * windowBlocks
}

// GetWindowStart returns the lowest height that has the same GetWindowEnd as height, which is at least 1.
func GetWindowStart(height uint64) uint64 { return GetWindowEnd(height) - windowBlocks + 1 }

// HasProof reports whether a committed delivery has its ChannelProof and Links. Without
// them, only Sender, FirstSequence, Previous and Batches are valid.
func HasProof(delivery *proof.Delivery) bool { return delivery.Certified.Header.Height > 0 }

// channelPosition is the state of a channel before a delivery.
type channelPosition struct {
	sequence uint64
	hash     proof.Hash
}

// proofRemover compacts the blocks of a window in descending order. A block may be compact already.
type proofRemover struct {
	// successors has the start of each sender's next delivery, if the previous one may depend on it.
	successors                 map[label.LedgerID]channelPosition
	deliveries, payload, block []byte
}

func (r *proofRemover) startWindow() { r.successors = map[label.LedgerID]channelPosition{} }

// compactBlock keeps a block that does not decode, which was executed as an empty one.
func (r *proofRemover) compactBlock(encoded []byte) []byte {
	block, err := consensus.ParseBlock(encoded)
	if err != nil {
		return encoded
	}
	payload, err := blockdata.ParsePayload(block.Payload)
	if err != nil || len(payload.Deliveries) == 0 {
		return encoded
	}
	r.deliveries = slices.Grow(r.deliveries[:0], len(encoded))
	for index, delivery := range slices.Backward(payload.Deliveries) {
		payload.Deliveries[index] = r.compactDelivery(delivery)
	}
	payload.Deliveries = slices.DeleteFunc(payload.Deliveries, func(delivery []byte) bool { return delivery == nil })
	r.payload = payload.AppendTo(r.payload[:0])
	block.Payload = r.payload
	r.block = block.AppendTo(r.block[:0])
	return r.block
}

// compactDelivery returns nil for a delivery that has only an acknowledgement.
func (r *proofRemover) compactDelivery(encoded []byte) []byte {
	delivery, err := proof.ParseDelivery(encoded)
	if err != nil {
		clear(r.successors) // RestoreProof cannot read past this block.
		return encoded
	}
	if len(delivery.Batches) == 0 {
		return nil
	}
	sender := delivery.Sender()
	successor, hasSuccessor := r.successors[sender]
	r.successors[sender] = channelPosition{delivery.FirstSequence, delivery.Previous}
	isOversized := len(delivery.Steps) > maxInheritedSteps || len(delivery.Batches) > windowBatches
	if isOversized || delivery.FirstSequence/windowBatches != delivery.EndSequence()/windowBatches {
		delete(r.successors, sender)
	}
	if !HasProof(delivery) || !hasSuccessor || isOversized || !endsAt(delivery, successor) {
		return encoded
	}
	delivery.ChannelProof, delivery.Links = proof.ChannelProof{}, proof.Links{}
	// A certificate decodes only if its signers are a quorum.
	delivery.Certified.Header.Ledger, delivery.Certified.Certificate.Signers = sender, 1<<proof.QuorumSize-1
	start := len(r.deliveries)
	r.deliveries = delivery.AppendTo(r.deliveries)
	return r.deliveries[start:]
}

// endsAt reports whether the batches of a verified delivery lead to position. A receiver
// does not check that, so a dishonest sender can start any delivery from another hash. The
// proof of delivery verifies from only one hash, which saves hashing its messages again.
func endsAt(delivery *proof.Delivery, position channelPosition) bool {
	end := proof.Delivery{ChannelProof: delivery.ChannelProof, Previous: position.hash}
	return delivery.EndSequence() == position.sequence && end.VerifyInclusion() == nil
}

// RestoreProof returns delivery, which the block at height received, with a ChannelProof.
// If its own was removed, it extends that of the sender's next delivery that has one.
func RestoreProof(height uint64, delivery *proof.Delivery, readDeliveries func(height uint64) ([]*proof.Delivery, error)) (*proof.Delivery, error) {
	if HasProof(delivery) {
		return delivery, nil
	}
	var steps []proof.HashStep
	isAfterDelivery := false
	for laterHeight := height; laterHeight <= GetWindowEnd(height); laterHeight++ {
		deliveries, err := readDeliveries(laterHeight)
		if err != nil {
			return nil, err
		}
		for _, later := range deliveries {
			if !isAfterDelivery || later.Sender() != delivery.Sender() || len(later.Batches) == 0 {
				isAfterDelivery = isAfterDelivery || bytes.Equal(later.Encoded, delivery.Encoded)
				continue
			}
			for index := range later.Batches {
				steps = append(steps, proof.HashStep{Sibling: later.Batches[index].ComputeDigest(later.FirstSequence + uint64(index))})
			}
			if HasProof(later) {
				restored := *delivery
				restored.ChannelProof = later.ChannelProof
				restored.Steps = slices.Concat(steps, later.Steps)
				return &restored, restored.VerifyInclusion()
			}
		}
	}
	return nil, fmt.Errorf("%w: heights %d to %d have no proof for batch %d from ledger %d",
		storagetypes.ErrCorrupt, height, GetWindowEnd(height), delivery.FirstSequence, delivery.Sender())
}

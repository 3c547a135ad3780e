// Package compaction reduces committed blocks to the form that the archive keeps
// permanently. Only this file loses information: it removes the delivery proofs that a
// later proof of the same channel implies.
package compaction

import (
	"bytes"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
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
	successors map[label.LedgerID]channelPosition
	// delivery and prefix are reused for each delivery.
	delivery proof.Delivery
	prefix   []byte
	// outlines are those of the deliveries in the last input of compactBlock.
	outlines []byte
}

func (r *proofRemover) startWindow() { r.successors = map[label.LedgerID]channelPosition{} }

// compactBlock returns the parts of the compact block. It keeps a block that does not decode, which was executed as an empty one.
func (r *proofRemover) compactBlock(encoded []byte) [][]byte {
	loadIntoCache(encoded)
	r.outlines = nil
	return rewriteDeliveries(encoded, r.compactDelivery)
}

// rewriteDeliveries returns the parts of a block in which rewrite has replaced each delivery, from the last one on.
func rewriteDeliveries(encoded []byte, rewrite func(delivery []byte) (prefix, suffix []byte)) [][]byte {
	block, err := consensus.ParseBlock(encoded)
	if err != nil {
		return [][]byte{encoded}
	}
	payload, err := blockdata.ParsePayload(block.Payload)
	if err != nil || len(payload.Deliveries) == 0 {
		return [][]byte{encoded}
	}
	start := measureList(payload.Requests)
	// The parts are added from the last one on.
	parts := append(make([][]byte, 0, 2*len(payload.Deliveries)+5), block.Payload[start+measureList(payload.Deliveries):])
	keptCount := 0
	for _, delivery := range slices.Backward(payload.Deliveries) {
		prefix, suffix := rewrite(delivery)
		if suffix != nil {
			parts = append(parts, suffix, append(codec.AppendCount(nil, len(prefix)+len(suffix)), prefix...))
			keptCount++
		}
	}
	parts = append(parts, codec.AppendCount(nil, keptCount), block.Payload[:start])
	parts = append(parts, codec.AppendCount(nil, sumBytes(parts)), encoded[:len(encoded)-len(block.Payload)-measureCount(len(block.Payload))])
	slices.Reverse(parts)
	return parts
}

// loadIntoCache reads data sequentially. A walk over its length prefixes would wait for memory at each one.
func loadIntoCache(data []byte) { _ = bytes.Count(data, []byte{0}) }

// measureCount returns the size of a count that codec.AppendCount has encoded.
func measureCount(count int) int { return (bits.Len(uint(count)|1) + 6) / 7 }

// measureList returns the exact size of a list that blockdata.AppendList has encoded.
func measureList(values [][]byte) int {
	sizeBytes := measureCount(len(values))
	for _, value := range values {
		sizeBytes += measureCount(len(value)) + len(value)
	}
	return sizeBytes
}

// compactDelivery returns a prefix that is valid until the next call, and a suffix of encoded.
// The suffix is nil for a delivery that has only an acknowledgement.
func (r *proofRemover) compactDelivery(encoded []byte) (prefix, suffix []byte) {
	delivery := &r.delivery
	if delivery.Decode(encoded) != nil {
		clear(r.successors) // RestoreProof cannot read past this block.
		return nil, encoded
	}
	r.outlines = appendOutline(r.outlines, delivery)
	if len(delivery.Batches) == 0 {
		return nil, nil
	}
	sender := delivery.Sender()
	successor, hasSuccessor := r.successors[sender]
	r.successors[sender] = channelPosition{delivery.FirstSequence, delivery.Previous}
	if isOversized(delivery) || delivery.FirstSequence/windowBatches != delivery.EndSequence()/windowBatches {
		delete(r.successors, sender)
	}
	if !HasProof(delivery) || !hasSuccessor || isOversized(delivery) || !endsAt(delivery, successor) {
		return nil, encoded
	}
	return r.removeProof(delivery)
}

// isOversized reports whether delivery must keep its proof, and no earlier one may depend on it.
func isOversized(delivery *proof.Delivery) bool {
	return len(delivery.Steps) > maxInheritedSteps || len(delivery.Batches) > windowBatches
}

// removeProof changes delivery, and returns its new encoding as compactDelivery does.
func (r *proofRemover) removeProof(delivery *proof.Delivery) (prefix, suffix []byte) {
	sender := delivery.Sender()
	r.prefix = delivery.AppendPrefix(r.prefix[:0], len(delivery.Batches))
	suffix = delivery.Encoded[len(r.prefix):]
	delivery.ChannelProof = proof.ChannelProof{Steps: delivery.Steps[:0], LeafPath: proof.MerklePath{Hashes: delivery.LeafPath.Hashes[:0]}}
	delivery.Links = proof.Links{Bodies: delivery.Links.Bodies[:0]}
	// A certificate decodes only if its signers are a quorum.
	delivery.Certified.Header.Ledger, delivery.Certified.Certificate.Signers = sender, 1<<proof.QuorumSize-1
	r.prefix = delivery.AppendPrefix(r.prefix[:0], len(delivery.Batches))
	return r.prefix, suffix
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

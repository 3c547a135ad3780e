// Package batchhash computes the digests of the batches that a channel carries.
package batchhash

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/receipt"
)

// Hasher computes the digests of many batches together, which is
// faster for small batches. The zero value is ready for use, and its memory is reused.
type Hasher struct {
	messages      [][]byte
	messageCounts []int
	positions     []batchPosition
	nodes         []merkle.Hash
	digests       []merkle.Hash
}

type batchPosition struct {
	sequence uint64
	time     receipt.Timestamp
}

// AddBatch adds a batch. The bytes of messages must not
// change until ComputeDigests.
func (h *Hasher) AddBatch(sequence uint64, time receipt.Timestamp, messages [][]byte) {
	h.messages, h.messageCounts = append(h.messages, messages...), append(h.messageCounts, len(messages))
	h.positions = append(h.positions, batchPosition{sequence, time})
}

// ComputeDigests removes the added batches and returns their digests, which are valid
// until the next call.
func (h *Hasher) ComputeDigests() []merkle.Hash {
	h.nodes, h.digests = merkle.AppendLeafHashes(h.nodes[:0], h.messages), h.digests[:0]
	merkle.ReduceTrees(h.nodes, h.messageCounts)
	nodes := h.nodes
	for index, position := range h.positions {
		var root merkle.Hash
		if count := h.messageCounts[index]; count > 0 {
			root, nodes = nodes[0], nodes[count:]
		}
		h.digests = append(h.digests, ComputeDigest(position.sequence, position.time, root))
	}
	clear(h.messages)
	h.messages, h.messageCounts, h.positions = h.messages[:0], h.messageCounts[:0], h.positions[:0]
	return h.digests
}

// ComputeDigest returns the digest of a channel's batch. It covers the sequence
// number, so any hash path from it to a proof.ChannelLeaf proves the batch's position.
func ComputeDigest(sequence uint64, time receipt.Timestamp, messagesRoot merkle.Hash) merkle.Hash {
	var storage [55]byte
	buffer := binary.BigEndian.AppendUint64(append(storage[:0], "Tbatch"...), sequence)
	return hashing.Sum256(append(binary.BigEndian.AppendUint64(buffer, uint64(time)), messagesRoot[:]...))
}

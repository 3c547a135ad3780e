package proof

import (
	"sync"

	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/receipt"
)

// BatchHasher computes the digests of many batches together, which is
// faster for small batches. The zero value is ready for use, and its memory is reused.
type BatchHasher struct {
	messages      [][]byte
	messageCounts []int
	positions     []batchPosition
	nodes         []Hash
	digests       []Hash
}

type batchPosition struct {
	sequence uint64
	time     receipt.Timestamp
}

var batchHasherPool = sync.Pool{New: func() any { return new(BatchHasher) }}

// AddBatch adds batch with its sequence number. The bytes of its messages must not
// change until ComputeDigests.
func (h *BatchHasher) AddBatch(batch *Batch, sequence uint64) {
	h.messages, h.messageCounts = append(h.messages, batch.Messages...), append(h.messageCounts, len(batch.Messages))
	h.positions = append(h.positions, batchPosition{sequence, batch.Time})
}

// ComputeDigests removes the added batches and returns their digests, which are valid
// until the next call.
func (h *BatchHasher) ComputeDigests() []Hash {
	h.nodes, h.digests = merkle.AppendLeafHashes(h.nodes[:0], h.messages), h.digests[:0]
	merkle.ReduceTrees(h.nodes, h.messageCounts)
	nodes := h.nodes
	for index, position := range h.positions {
		var root Hash
		if count := h.messageCounts[index]; count > 0 {
			root, nodes = nodes[0], nodes[count:]
		}
		h.digests = append(h.digests, hashBatch(position.sequence, position.time, root))
	}
	clear(h.messages)
	h.messages, h.messageCounts, h.positions = h.messages[:0], h.messageCounts[:0], h.positions[:0]
	return h.digests
}

// ComputeDigest returns the digest of b as the batch with the given sequence number.
func (b *Batch) ComputeDigest(sequence uint64) Hash {
	hasher := batchHasherPool.Get().(*BatchHasher)
	defer batchHasherPool.Put(hasher)
	hasher.AddBatch(b, sequence)
	return hasher.ComputeDigests()[0]
}

// VerifyInclusion checks everything except the certificate.
func (d *Delivery) VerifyInclusion() error {
	var errs [1]error
	VerifyInclusions([]*Delivery{d}, errs[:])
	return errs[0]
}

// VerifyInclusions sets errs[i] to the result of VerifyInclusion for deliveries[i].
func VerifyInclusions(deliveries []*Delivery, errs []error) {
	hasher := batchHasherPool.Get().(*BatchHasher)
	defer batchHasherPool.Put(hasher)
	for _, delivery := range deliveries {
		for index := range delivery.Batches {
			hasher.AddBatch(&delivery.Batches[index], delivery.FirstSequence+uint64(index))
		}
	}
	digests := hasher.ComputeDigests()
	for index, delivery := range deliveries {
		errs[index], digests = delivery.verifyDigests(digests[:len(delivery.Batches)]), digests[len(delivery.Batches):]
	}
}

func (d *Delivery) verifyDigests(batchDigests []Hash) error {
	if err := d.Links.Verify(&d.Certified.Header); err != nil {
		return err
	}
	hash := d.Previous
	for _, digest := range batchDigests {
		hash = HashPair(hash, digest)
	}
	return d.verifyPath(hash)
}

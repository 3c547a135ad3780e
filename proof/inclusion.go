package proof

import (
	"fmt"
	"sync"

	"github.com/tevora-clearing/tessera/internal/common/batchhash"
)

var batchHasherPool = sync.Pool{New: func() any { return new(batchhash.Hasher) }}

// ComputeDigest returns the digest of b as the batch with the given sequence number.
func (b *Batch) ComputeDigest(sequence uint64) Hash {
	hasher := batchHasherPool.Get().(*batchhash.Hasher)
	defer batchHasherPool.Put(hasher)
	hasher.AddBatch(sequence, b.Time, b.Messages)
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
	hasher := batchHasherPool.Get().(*batchhash.Hasher)
	defer batchHasherPool.Put(hasher)
	for _, delivery := range deliveries {
		for index, batch := range delivery.Batches {
			hasher.AddBatch(delivery.FirstSequence+uint64(index), batch.Time, batch.Messages)
		}
	}
	digests := hasher.ComputeDigests()
	for index, delivery := range deliveries {
		errs[index], digests = delivery.verifyDigests(digests[:len(delivery.Batches)]), digests[len(delivery.Batches):]
	}
}

func (d *Delivery) verifyDigests(batchDigests []Hash) error {
	// ProveMessage adds up to one step per batch, and nobody could parse a longer proof.
	if len(d.Steps)+len(d.Batches) > maxHashSteps {
		return fmt.Errorf("%w: delivery from ledger %d has %d hash steps and %d batches, expected at most %d together",
			ErrInvalidProof, d.Sender(), len(d.Steps), len(d.Batches), maxHashSteps)
	}
	if err := d.Links.Verify(&d.Certified.Header); err != nil {
		return err
	}
	hash := d.Previous
	for _, digest := range batchDigests {
		hash = HashPair(hash, digest)
	}
	return d.verifyPath(hash)
}

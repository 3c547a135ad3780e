package channel

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/signature"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// MaxBlockDeliveries bounds the result of SelectDeliveries.
	MaxBlockDeliveries = 1024
	// A verification task ends at either limit. The count fills a batch of 64 signatures.
	taskDeliveries = 21
	taskBytes      = 256 << 10
)

// SelectDeliveries returns verified deliveries for the block after the last
// committed one, in the order to apply them. They stay queued until a commit
// makes them obsolete. Their size exceeds maxBytes only if there is just one.
func (e *Endpoint) SelectDeliveries(maxBytes int) []*proof.Delivery {
	entries := e.selectEntries(maxBytes)
	if !e.verifyEntries(entries) {
		// A forged delivery can displace genuine ones, so remove all forged ones and select again.
		for index := range e.queues {
			if queued := e.queues[index].entries; len(queued) > 0 {
				e.verifyEntries(queued)
			}
		}
		e.pruneQueues(receipt.Never)
		entries = e.selectEntries(maxBytes)
	}
	deliveries := make([]*proof.Delivery, len(entries))
	for index, selected := range entries {
		deliveries[index] = selected.Delivery
	}
	return deliveries
}

// cursor iterates over one queue as a block would apply it.
type cursor struct {
	peer      peerState
	entries   []*entry
	nextIndex int
	// current is the next entry to apply, or nil.
	current *entry
}

// findNext prefers entries with new batches, since they usually also carry the
// acknowledgement of an entry without batches.
func (c *cursor) findNext() {
	for c.current = nil; c.nextIndex < len(c.entries); c.nextIndex++ {
		if len(c.peer.findNewBatches(c.entries[c.nextIndex].Delivery)) > 0 {
			c.current = c.entries[c.nextIndex]
			return
		}
	}
	for _, queued := range c.entries {
		if c.peer.hasNewStatus(queued.Delivery) && (c.current == nil || queued.Acknowledged > c.current.Acknowledged) {
			c.current = queued
		}
	}
}

// selectEntries takes one entry per channel and round, starting with the channel
// that has waited longest, so that a flooding peer starves no other.
func (e *Endpoint) selectEntries(maxBytes int) (selected []*entry) {
	e.cursors = e.cursors[:0]
	for index := range e.queues {
		if entries := e.queues[index].entries; len(entries) > 0 {
			e.cursors = append(e.cursors, cursor{peer: *e.getPeer(label.LedgerID(index)), entries: entries})
		}
	}
	defer clear(e.cursors)
	active := make([]*cursor, 0, len(e.cursors))
	for index := range e.cursors {
		if e.cursors[index].findNext(); e.cursors[index].current != nil {
			active = append(active, &e.cursors[index])
		}
	}
	slices.SortStableFunc(active, func(a, b *cursor) int { return cmp.Compare(a.current.readySince, b.current.readySince) })
	for len(active) > 0 {
		active = slices.DeleteFunc(active, func(c *cursor) bool {
			if len(selected) == MaxBlockDeliveries || (len(selected) > 0 && len(c.current.Encoded) > maxBytes) {
				return true
			}
			selected, maxBytes = append(selected, c.current), maxBytes-len(c.current.Encoded)
			c.peer.advancePositions(c.current.Delivery)
			c.findNext()
			return c.current == nil
		})
	}
	return selected
}

// verifyEntries marks each entry verified or invalid, and reports whether all are valid.
func (e *Endpoint) verifyEntries(entries []*entry) bool {
	entries = slices.DeleteFunc(slices.Clone(entries), func(queued *entry) bool { return queued.isVerified || queued.isInvalid })
	deliveries := make([]*proof.Delivery, len(entries))
	for index, queued := range entries {
		deliveries[index] = queued.Delivery
	}
	allValid := true
	for index, err := range e.verifyEach(deliveries) {
		if entries[index].isVerified, entries[index].isInvalid = err == nil, err != nil; err != nil {
			e.Counters.DeliveriesRejected++
			allValid = false
		}
	}
	return allValid
}

// VerifyDeliveries checks the proofs and certificates of a proposed block's
// deliveries. It reads no channel state.
func (e *Endpoint) VerifyDeliveries(deliveries []*proof.Delivery) error {
	return errors.Join(e.verifyEach(deliveries)...)
}

func (e *Endpoint) verifyEach(deliveries []*proof.Delivery) []error {
	errs := make([]error, len(deliveries))
	bounds, size := []int{0}, 0
	for index, delivery := range deliveries {
		size += len(delivery.Encoded)
		if end := index + 1; end == len(deliveries) || end-bounds[len(bounds)-1] == taskDeliveries || size >= taskBytes {
			bounds, size = append(bounds, end), 0
		}
	}
	e.config.RunParallel(len(bounds)-1, func(task int) {
		start, end := bounds[task], bounds[task+1]
		verifyBatch(e.config.Keyring, deliveries[start:end], errs[start:end])
	})
	return errs
}

func verifyBatch(keyring *proof.Keyring, deliveries []*proof.Delivery, errs []error) {
	items := make([]signature.Item, 0, len(deliveries)*proof.QuorumSize)
	proof.VerifyInclusions(deliveries, errs)
	for index, delivery := range deliveries {
		if errs[index] == nil {
			items, errs[index] = keyring.AppendCertificateItems(items, &delivery.Certified)
		}
	}
	valid := make([]bool, len(items))
	keyring.Verifier().VerifyBatch(items, valid)
	for index, delivery := range deliveries {
		if errs[index] != nil {
			continue
		}
		if slices.Contains(valid[:proof.QuorumSize], false) {
			errs[index] = fmt.Errorf("%w: delivery from ledger %d at height %d: a vote signature does not verify",
				proof.ErrInvalidCertificate, delivery.Sender(), delivery.Certified.Header.Height)
		}
		valid = valid[proof.QuorumSize:]
	}
}

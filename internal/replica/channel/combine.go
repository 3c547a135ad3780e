package channel

import (
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// A sender that commits more often than its receiver has several deliveries in one of the receiver's blocks.
// The proof of the last implies the others, so the leader combines them, and the ledger checks and logs one proof.
const (
	// combinedBytesDivisor bounds a combination to a fraction of DeliveryBytes and of a block, so that channels still take turns.
	combinedBytesDivisor = 4
	maxCombinedBatches   = 64
)

// combineEntries replaces each run of consecutive, unproposed deliveries from one replica by one delivery. That is
// invalid only if the replica or its ledger has lied, and the deliveries of other replicas are not affected.
func (e *Endpoint) combineEntries() {
	if !e.isLeader() {
		return
	}
	for index := range e.queues {
		queue := &e.queues[index]
		if len(queue.entries) < 2 {
			continue
		}
		proposedCount, kept := e.getProposedPeer(label.LedgerID(index)).receivedCount, queue.entries[:0]
		for rest := queue.entries; len(rest) > 0; {
			run := rest[:1]
			// A follower has verified and times each delivery that it forwards, although a dishonest ledger's may not combine.
			if rest[0].FirstSequence >= proposedCount && rest[0].from.Ledger != e.config.ID.Ledger {
				run = rest[:measureRun(rest, e.maxCombinedBytes)]
			}
			rest = rest[len(run):]
			combined := combineRun(run)
			if combined == nil {
				kept = append(kept, run...)
				continue
			}
			for _, replaced := range run {
				queue.addUsage(replaced, -1)
			}
			queue.addUsage(combined, 1)
			e.Counters.DeliveriesCombined += uint64(len(run) - 1)
			kept = append(kept, combined)
		}
		clear(queue.entries[len(kept):])
		queue.entries = kept
	}
}

// measureRun returns how many of the first entries fit into one delivery of about maxBytes, or 1.
func measureRun(entries []*entry, maxBytes int) int {
	first := entries[0]
	baseHeight, sizeBytes := first.Links.BaseHeight(&first.Certified.Header), len(first.Encoded)
	for count := 1; count < len(entries); count++ {
		next := entries[count]
		sizeBytes += len(next.Encoded)
		isWithinLimits := sizeBytes <= maxBytes && next.EndSequence()-first.FirstSequence <= maxCombinedBatches &&
			next.Certified.Header.Height-baseHeight <= proof.MaxDeliveryLinks
		if !isWithinLimits || !isContinuation(entries[count-1], next) {
			return count
		}
	}
	return len(entries)
}

// isContinuation reports whether next follows previous in the batches and the headers of their channel.
func isContinuation(previous, next *entry) bool {
	before, after := &previous.Certified.Header, &next.Certified.Header
	return next.source == previous.source && !previous.isInvalid && !next.isInvalid &&
		len(previous.Batches) > 0 && len(next.Batches) > 0 && next.FirstSequence == previous.EndSequence() &&
		after.Epoch == before.Epoch && after.Height > before.Height && next.Links.BaseHeight(after) <= before.Height
}

// combineRun returns nil for a single entry, and for headers that are not on one chain: those are evidence of a fork.
func combineRun(run []*entry) *entry {
	if len(run) < 2 {
		return nil
	}
	first := run[0]
	combined := proof.Delivery{
		ChannelProof: run[len(run)-1].ChannelProof, FirstSequence: first.FirstSequence, Previous: first.Previous, Batches: slices.Clip(first.Batches),
		Links: proof.Links{Base: first.Links.Base, Bodies: slices.Clip(first.Links.Bodies)},
	}
	if len(first.Links.Bodies) == 0 {
		combined.Links.Base = first.Certified.Header.Parent
	}
	sizeBytes := len(first.Encoded)
	for index, next := range run[1:] {
		before := &run[index].Certified.Header
		laterBodies := next.Links.Bodies[before.Height-next.Links.BaseHeight(&next.Certified.Header):]
		combined.Links.Bodies = append(append(combined.Links.Bodies, before.BodyDigest()), laterBodies...)
		combined.Batches, sizeBytes = append(combined.Batches, next.Batches...), sizeBytes+len(next.Encoded)
	}
	if combined.Links.Verify(&combined.Certified.Header) != nil {
		return nil
	}
	delivery, err := proof.ParseDelivery(combined.AppendTo(make([]byte, 0, sizeBytes)))
	if err != nil {
		return nil
	}
	result := &entry{Delivery: delivery, from: first.from, receivedAt: run[len(run)-1].receivedAt, source: first.source, readySince: first.readySince}
	for _, part := range run {
		result.parts = append(append(result.parts, part.parts...),
			arrival{part.Certified.Header.Height, part.Batches[len(part.Batches)-1].Time, part.receivedAt})
	}
	return result
}

// arrival describes a delivery as its sender made it.
type arrival struct {
	height        uint64
	lastBatchTime receipt.Timestamp
	receivedAt    clock.Instant
}

// FindArrival takes a batch with batchTime from a queued delivery under sender's header at height. It returns
// the height of the header under which the batch first arrived, and when, or height and clock.Never.
func (e *Endpoint) FindArrival(sender label.LedgerID, height uint64, batchTime receipt.Timestamp) (sentHeight uint64, receivedAt clock.Instant) {
	sentHeight, receivedAt = height, clock.Never
	if int(sender) >= len(e.queues) {
		return sentHeight, receivedAt
	}
	for _, queued := range e.queues[sender].entries {
		found := arrival{height: height, receivedAt: queued.receivedAt}
		if index := slices.IndexFunc(queued.parts, func(part arrival) bool { return part.lastBatchTime >= batchTime }); index >= 0 {
			found = queued.parts[index]
		}
		if queued.Certified.Header.Height == height && found.receivedAt < receivedAt {
			sentHeight, receivedAt = found.height, found.receivedAt
		}
	}
	return sentHeight, receivedAt
}

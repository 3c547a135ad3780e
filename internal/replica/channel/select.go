package channel

import (
	"cmp"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// MaxBlockDeliveries bounds the result of SelectDeliveries.
	MaxBlockDeliveries = 1024
	// roundRobinDivisor gives the part of a block in which the channels take turns, so that a flooding peer starves no other.
	// The rest is in order of arrival, because turns would leave the whole backlog of a busy ledger on its largest channel.
	roundRobinDivisor = 4
)

// SelectDeliveries returns verified deliveries for the block after the last committed
// or proposed one, in the order to apply them. They stay queued until a commit
// makes them obsolete. Their size exceeds maxBytes only if there is just one.
func (e *Endpoint) SelectDeliveries(maxBytes int) []*proof.Delivery {
	e.finishVerification()
	e.verification.dueCount, e.verification.dueBytes = 0, 0
	e.maxCombinedBytes = min(e.options.DeliveryBytes, maxBytes) / combinedBytesDivisor
	e.combineEntries()
	entries := e.selectEntries(maxBytes, maxBytes/roundRobinDivisor)
	if !e.verifyEntries(entries) {
		// A forged delivery can displace genuine ones, so remove all forged ones and select again.
		for index := range e.queues {
			if queued := e.queues[index].entries; len(queued) > 0 {
				e.verifyEntries(queued)
			}
		}
		e.pruneQueues(clock.Never)
		entries = e.selectEntries(maxBytes, maxBytes/roundRobinDivisor)
	}
	deliveries := make([]*proof.Delivery, len(entries))
	for index, selected := range entries {
		deliveries[index] = selected.Delivery
	}
	return deliveries
}

// MarkProposed makes SelectDeliveries continue after deliveries, which are a part of its last result.
func (e *Endpoint) MarkProposed(deliveries []*proof.Delivery) {
	for _, delivery := range deliveries {
		peer := e.getProposedPeer(delivery.Sender())
		peer.advancePositions(delivery)
		e.queues[delivery.Sender()].proposed = peer
	}
}

// ClearProposed undoes MarkProposed for the deliveries that are not committed.
func (e *Endpoint) ClearProposed() {
	for index := range e.queues {
		e.queues[index].proposed = peerState{}
	}
}

// HasUnproposedDelivery reports whether SelectDeliveries may return one that is due.
func (e *Endpoint) HasUnproposedDelivery() bool {
	for index := range e.queues {
		if entries := e.queues[index].entries; len(entries) > 0 {
			c := cursor{peer: e.getProposedPeer(label.LedgerID(index)), entries: entries}
			c.findNext()
			if c.current != nil && c.current.dueTime <= e.advancedAt {
				return true
			}
		}
	}
	return false
}

// getProposedPeer returns the committed state of a peer that has a queue, with the positions after the proposals.
func (e *Endpoint) getProposedPeer(id label.LedgerID) peerState {
	peer, proposed := *e.getPeer(id), &e.queues[id].proposed
	peer.receivedCount, peer.linkedHeight = max(peer.receivedCount, proposed.receivedCount), max(peer.linkedHeight, proposed.linkedHeight)
	peer.acknowledgedCount, peer.view = max(peer.acknowledgedCount, proposed.acknowledgedCount), max(peer.view, proposed.view)
	return peer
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

// selectEntries takes one entry per channel and round until it has roundRobinBytes, starting
// with the channel that has waited longest. It fills the rest of maxBytes in order of arrival.
func (e *Endpoint) selectEntries(maxBytes, roundRobinBytes int) (selected []*entry) {
	e.cursors = e.cursors[:0]
	for index := range e.queues {
		if entries := e.queues[index].entries; len(entries) > 0 {
			e.cursors = append(e.cursors, cursor{peer: e.getProposedPeer(label.LedgerID(index)), entries: entries})
		}
	}
	defer clear(e.cursors)
	active := make([]*cursor, 0, len(e.cursors))
	for index := range e.cursors {
		e.cursors[index].findNext()
		if e.cursors[index].current != nil {
			active = append(active, &e.cursors[index])
		}
	}
	slices.SortStableFunc(active, func(a, b *cursor) int { return cmp.Compare(a.current.readySince, b.current.readySince) })
	for selectedBytes := 0; len(active) > 0 && len(selected) < MaxBlockDeliveries; {
		c := active[0]
		if selectedBytes > roundRobinBytes {
			c = slices.MinFunc(active, func(a, b *cursor) int { return cmp.Compare(a.current.receivedAt, b.current.receivedAt) })
		}
		index := slices.Index(active, c)
		active = slices.Delete(active, index, index+1)
		if len(selected) > 0 && selectedBytes+len(c.current.Encoded) > maxBytes {
			continue
		}
		selected, selectedBytes = append(selected, c.current), selectedBytes+len(c.current.Encoded)
		c.peer.advancePositions(c.current.Delivery)
		c.findNext()
		if c.current != nil {
			active = append(active, c)
		}
	}
	return selected
}

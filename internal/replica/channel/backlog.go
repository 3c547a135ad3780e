package channel

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// MeasureNewMessages returns, for each of the deliveries of the next block, the
// bytes of its messages that no earlier delivery has.
func (e *Endpoint) MeasureNewMessages(deliveries []*proof.Delivery) []int {
	sizes, peers := make([]int, len(deliveries)), map[label.LedgerID]peerState{}
	for index, delivery := range deliveries {
		if !isAddressedTo(delivery, e.config.ID.Ledger, e.ledgerCount) {
			continue
		}
		peer, found := peers[delivery.Sender()]
		if !found {
			peer = *e.getPeer(delivery.Sender())
		}
		for _, batch := range peer.advancePositions(delivery) {
			for _, encoded := range batch.Messages {
				sizes[index] += len(encoded)
			}
		}
		peers[delivery.Sender()] = peer
	}
	return sizes
}

// Backlog describes the channels with one peer.
type Backlog struct {
	Peer label.LedgerID
	// OutboxBatches and OutboxBytes were sent to Peer and not acknowledged.
	OutboxBatches uint64
	OutboxBytes   uint64
	// WaitingSince is when the outbox last shrank or ceased to be empty.
	WaitingSince receipt.Timestamp
	// InboxDeliveries were received by this replica and not committed.
	InboxDeliveries int
}

// Backlogs returns the peers whose outbox or inbox is not empty.
func (e *Endpoint) Backlogs() (backlogs []Backlog) {
	for index := range max(len(e.peers), len(e.queues)) {
		peer := e.getPeer(label.LedgerID(index))
		backlog := Backlog{
			Peer: label.LedgerID(index), WaitingSince: peer.waitingSince,
			OutboxBatches: peer.sentCount - peer.acknowledgedCount, OutboxBytes: peer.sentBytes - peer.acknowledgedBytes,
		}
		if index < len(e.queues) {
			backlog.InboxDeliveries = len(e.queues[index].entries)
		}
		if backlog.OutboxBatches > 0 || backlog.InboxDeliveries > 0 {
			backlogs = append(backlogs, backlog)
		}
	}
	return backlogs
}

// GetLinkedHeight returns the height of the highest header of peer that has delivered batches.
func (s *State) GetLinkedHeight(peer label.LedgerID) uint64 {
	s.refreshCache()
	if int(peer) >= len(s.peers) {
		return 0
	}
	return s.peers[peer].linkedHeight
}

// ListPeerHeights returns GetLinkedHeight for each peer.
func (s *State) ListPeerHeights() []uint64 {
	s.refreshCache()
	heights := make([]uint64, len(s.peers))
	for index := range s.peers {
		heights[index] = s.peers[index].linkedHeight
	}
	return heights
}

// GetLinkedHeight is that of State for the last committed block.
func (e *Endpoint) GetLinkedHeight(peer label.LedgerID) uint64 { return e.getPeer(peer).linkedHeight }

package channel

import (
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// backpressureBytes is the size of an outbox at which its peer is not keeping up.
	backpressureBytes = 2 << 20
	// backpressureTimeout is how long after its last acknowledgement a peer counts as slow and not as down.
	backpressureTimeout = time.Second
)

// Backpressure slows a channel whose messages fill the outbox to a third ledger,
// as a flood of Exports does with Settles to their issuer. Channels are FIFO, so
// the other traffic to that ledger would wait behind them. The zero value is ready.
type Backpressure struct {
	// sentBytes is by peer, as of the previous block.
	sentBytes []uint64
	// dominantBytes came from dominantSender in the previous block, or are 0.
	dominantSender label.LedgerID
	dominantBytes  int
}

// LimitDeliveries takes the selection for each block, and leaves such a channel one delivery.
func (b *Backpressure) LimitDeliveries(e *Endpoint, selected []*proof.Delivery) []*proof.Delivery {
	if b.checkOutboxes(e) {
		count := 0
		selected = slices.DeleteFunc(selected, func(delivery *proof.Delivery) bool {
			if delivery.Sender() != b.dominantSender {
				return false
			}
			count++
			return count > 1
		})
	}
	b.findDominantSender(selected, e.options.DeliveryBytes/4)
	return selected
}

func (e *Endpoint) isSlowPeer(peer *peerState) bool {
	return peer.sentBytes-peer.acknowledgedBytes > backpressureBytes && e.certified.Header.Time.Sub(peer.waitingSince) < backpressureTimeout
}

// HasSlowPeer reports whether Backpressure may limit the next block. It is equal on all replicas at one height.
func (e *Endpoint) HasSlowPeer() bool {
	for index := range e.peers {
		if e.isSlowPeer(&e.peers[index]) {
			return true
		}
	}
	return false
}

// checkOutboxes reports whether the previous block added half of dominantBytes to a slow peer's outbox.
func (b *Backpressure) checkOutboxes(e *Endpoint) (isFilling bool) {
	for index := range e.peers {
		peer := &e.peers[index]
		if index == len(b.sentBytes) {
			b.sentBytes = append(b.sentBytes, peer.sentBytes)
		}
		if e.isSlowPeer(peer) && b.dominantBytes > 0 && index != int(b.dominantSender) && peer.sentBytes-b.sentBytes[index] > uint64(b.dominantBytes/2) {
			isFilling = true
		}
		b.sentBytes[index] = peer.sentBytes
	}
	return isFilling
}

// findDominantSender looks for a sender of at least minBytes and three quarters of selected.
func (b *Backpressure) findDominantSender(selected []*proof.Delivery, minBytes int) {
	var senderBytes [label.MaxLedgers]int
	totalBytes := 0
	for _, delivery := range selected {
		sender := delivery.Sender()
		totalBytes += len(delivery.Encoded)
		if senderBytes[sender] += len(delivery.Encoded); senderBytes[sender] > senderBytes[b.dominantSender] {
			b.dominantSender = sender
		}
	}
	if b.dominantBytes = senderBytes[b.dominantSender]; b.dominantBytes < max(minBytes, totalBytes*3/4) {
		b.dominantBytes = 0
	}
}

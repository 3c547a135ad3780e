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

// Backpressure slows the channels whose messages fill the outbox to a third ledger,
// as a flood of Exports does with Settles to their issuer. Channels are FIFO, so
// the other traffic to that ledger would wait behind them. The zero value is ready.
type Backpressure struct {
	// sentBytes is by peer, as of the previous block.
	sentBytes []uint64
	// dominantBytes came from dominantSenders in the previous block, or are 0.
	dominantSenders label.Set
	dominantBytes   int
}

// LimitDeliveries takes the selection for each block, and leaves all such channels one
// delivery in total. They alternate, since selected starts with the one that has waited longest.
func (b *Backpressure) LimitDeliveries(e *Endpoint, selected []*proof.Delivery) []*proof.Delivery {
	largestSenders := findLargestSenders(selected, e.options.DeliveryBytes)
	if b.checkOutboxes(e) {
		count := 0
		selected = slices.DeleteFunc(selected, func(delivery *proof.Delivery) bool {
			if !b.dominantSenders.Contains(delivery.Sender()) {
				return false
			}
			count++
			return count > 1
		})
	}
	b.dominantSenders, b.dominantBytes = largestSenders, measureDominantBytes(selected, largestSenders, e.options.DeliveryBytes/4)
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
		if e.isSlowPeer(peer) && b.dominantBytes > 0 && !b.dominantSenders.Contains(label.LedgerID(index)) &&
			peer.sentBytes-b.sentBytes[index] > uint64(b.dominantBytes/2) {
			isFilling = true
		}
		b.sentBytes[index] = peer.sentBytes
	}
	return isFilling
}

// findLargestSenders returns the sender with the most bytes in selected, and each one with at least minBytes.
func findLargestSenders(selected []*proof.Delivery, minBytes int) (senders label.Set) {
	var senderBytes [label.MaxLedgers]int
	var largest label.LedgerID
	for _, delivery := range selected {
		sender := delivery.Sender()
		senderBytes[sender] += len(delivery.Encoded)
		if senderBytes[sender] > senderBytes[largest] {
			largest = sender
		}
		if senderBytes[sender] >= minBytes {
			senders.Add(sender)
		}
	}
	senders.Add(largest)
	return senders
}

// measureDominantBytes returns the bytes of senders if they are at least minBytes and three quarters of selected, and otherwise 0.
func measureDominantBytes(selected []*proof.Delivery, senders label.Set, minBytes int) int {
	senderBytes, totalBytes := 0, 0
	for _, delivery := range selected {
		totalBytes += len(delivery.Encoded)
		if senders.Contains(delivery.Sender()) {
			senderBytes += len(delivery.Encoded)
		}
	}
	if senderBytes < max(minBytes, totalBytes*3/4) {
		return 0
	}
	return senderBytes
}

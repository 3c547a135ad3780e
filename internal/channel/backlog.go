package channel

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// MeasureNewMessages returns, for each of the deliveries of the next block, the
// bytes of its messages that no earlier delivery has.
func (e *Endpoint) MeasureNewMessages(deliveries []*proof.Delivery) []int {
	sizes, peers := make([]int, len(deliveries)), map[label.LedgerID]peerState{}
	for index, delivery := range deliveries {
		if !e.config.State.isAddressedHere(delivery) {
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

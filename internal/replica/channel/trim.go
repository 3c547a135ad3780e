package channel

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// maxSurplusLinks avoids encoding an honest delivery again for a few links. They are smaller than its certificate and header.
const maxSurplusLinks = 16

// trimDelivery returns delivery without the batches and links that p already has. The result has the same effect and
// certificate. One lying replica of the sender could otherwise pad each new batch with megabytes of old ones.
func (p *peerState) trimDelivery(delivery *proof.Delivery) *proof.Delivery {
	header, baseHeight := &delivery.Certified.Header, p.linkedHeight
	firstSequence := min(max(p.receivedCount, delivery.FirstSequence), delivery.EndSequence())
	if firstSequence == delivery.EndSequence() || baseHeight > header.Height {
		baseHeight = header.Height
	}
	if firstSequence == delivery.FirstSequence && baseHeight <= delivery.Links.BaseHeight(header)+maxSurplusLinks {
		return delivery
	}
	trimmed := *delivery
	trimmed.Links = delivery.Links.TrimBelow(header, baseHeight)
	for ; trimmed.FirstSequence < firstSequence; trimmed.FirstSequence++ {
		trimmed.Previous = proof.HashPair(trimmed.Previous, trimmed.Batches[0].ComputeDigest(trimmed.FirstSequence))
		trimmed.Batches = trimmed.Batches[1:]
	}
	// The messages must not alias the padded encoding, for which no queue is charged.
	parsed, err := proof.ParseDelivery(trimmed.AppendTo(nil))
	if err != nil {
		return delivery
	}
	return parsed
}

// TrimDeliveries removes from each delivery of a block what the earlier ones have, and returns the modified selected.
// Only the final selection may be trimmed, because each delivery then needs those before it.
func (e *Endpoint) TrimDeliveries(selected []*proof.Delivery) []*proof.Delivery {
	e.forEachDelivery(selected, func(index int, peer *peerState) { selected[index] = peer.trimDelivery(selected[index]) })
	return selected
}

// forEachDelivery calls visit for each delivery of the next block, with the state of its channel before it.
func (e *Endpoint) forEachDelivery(deliveries []*proof.Delivery, visit func(index int, peer *peerState)) {
	peers := map[label.LedgerID]peerState{}
	var peer peerState
	for index, delivery := range deliveries {
		if !e.config.State.isAddressedHere(delivery) {
			continue
		}
		var found bool
		peer, found = peers[delivery.Sender()]
		if !found {
			peer = *e.getPeer(delivery.Sender())
		}
		visit(index, &peer)
		peer.advancePositions(delivery)
		peers[delivery.Sender()] = peer
	}
}

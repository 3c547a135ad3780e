package channel

import (
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
)

// deliveryOverheadBytes bounds the fixed fields of an encoded delivery.
const deliveryOverheadBytes = 544

// encodeBatches returns a frame with the committed batches after the first
// count, up to DeliveryBytes, and the channel's count and bytes at their end.
func (e *Endpoint) encodeBatches(id label.LedgerID, count uint64) (frame []byte, endCount, endBytes uint64) {
	peer, delivery := &e.peers[id], &e.outgoing
	baseHeight, acknowledged := peer.acknowledgedHeight, peer.acknowledgedCount
	if !e.isOutboxCached(id) {
		// An executed block may have applied an acknowledgement that is not yet committed.
		state := e.config.State
		state.refreshCache()
		baseHeight, acknowledged = state.peers[id].acknowledgedHeight, state.peers[id].acknowledgedCount
	}
	if acknowledged >= peer.sentCount {
		return e.encodeAcknowledgement(id), peer.sentCount, peer.sentBytes
	}
	count = max(count, acknowledged)
	if count > acknowledged {
		baseHeight = e.readBatch(id, count).height
	}
	e.batchBytes = e.batchBytes[:0]
	for endCount = count; endCount < min(peer.sentCount, count+proof.MaxDeliveryBatches); endCount++ {
		batch := e.readBatch(id, endCount+1)
		if endCount == count {
			delivery.Previous = batch.before[0]
		} else if len(e.batchBytes)+len(batch.encoded) > e.options.DeliveryBytes {
			break
		}
		e.batchBytes, endBytes = append(e.batchBytes, batch.encoded...), batch.sentBytes
	}
	delivery.FirstSequence = count
	delivery.Steps = appendSteps(delivery.Steps[:0], peer, endCount, func(count uint64) outboxBatch { return e.readBatch(id, count) })
	e.readLinks(&delivery.Links, baseHeight)
	return e.encodeFrame(id, int(endCount-count), e.batchBytes), endCount, endBytes
}

// readLinks sets links to extend the committed header back to baseHeight, within MaxDeliveryLinks.
func (e *Endpoint) readLinks(links *proof.Links, baseHeight uint64) {
	height := e.certified.Header.Height
	links.Bodies = links.Bodies[:0]
	for linked := max(baseHeight+1, height-min(height, proof.MaxDeliveryLinks)); linked < height; linked++ {
		link := &e.links[linked%linkSlotCount]
		if len(links.Bodies) == 0 {
			links.Base = link.parent
		}
		links.Bodies = append(links.Bodies, link.body)
	}
}

func (e *Endpoint) encodeAcknowledgement(id label.LedgerID) []byte {
	e.Counters.AcknowledgementsSent++
	delivery := &e.outgoing
	delivery.FirstSequence, delivery.Previous = 0, e.peers[id].computeRoot()
	delivery.Steps, delivery.Links.Bodies = delivery.Steps[:0], delivery.Links.Bodies[:0]
	return e.encodeFrame(id, 0, nil)
}

func (e *Endpoint) encodeFrame(id label.LedgerID, batchCount int, batches []byte) []byte {
	if e.treeHeight != e.certified.Header.Height {
		e.treeHeight = e.certified.Header.Height
		e.tree.Build(e.leaves)
	}
	delivery := &e.outgoing
	delivery.Certified, delivery.Receiver, delivery.Acknowledged = e.certified, id, e.peers[id].receivedCount
	delivery.LeafPath = proof.MerklePath{Index: int(id), LeafCount: len(e.leaves), Hashes: e.tree.AppendPath(delivery.LeafPath.Hashes[:0], int(id))}
	hashCount := len(delivery.Steps) + len(delivery.Links.Bodies) + len(delivery.LeafPath.Hashes)
	frame := make([]byte, 0, deliveryOverheadBytes+hashCount*(1+len(proof.Hash{}))+len(batches))
	return append(delivery.AppendPrefix(append(frame, e.config.FrameKind), batchCount), batches...)
}

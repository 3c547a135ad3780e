package channel

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// peerState is the replicated state of the two channels with one peer. Counts are of batches.
type peerState struct {
	sent                 accumulator
	sentCount, sentBytes uint64
	// urgentCount is sentCount as of the last batch that a client waits for.
	urgentCount                          uint64
	acknowledgedCount, acknowledgedBytes uint64
	// acknowledgedHeight is the height of the block that sent the last acknowledged batch.
	acknowledgedHeight uint64
	// waitingSince is when the outbox last shrank or ceased to be empty, plus the gaps of ExcludeOutage.
	waitingSince                 receipt.Timestamp
	receivedCount, receivedBytes uint64
	// linkedHeight is the peer's highest header that delivered batches, and
	// linkedAtHeight the block of this ledger that received it.
	linkedHeight, linkedAtHeight uint64
	// view is the highest view among the peer's certificates.
	view uint64

	// upperLevels caches sent.foldLevels(1). It is not stored.
	upperLevels proof.Hash
}

var emptyPeer = peerState{upperLevels: new(accumulator).foldLevels(1)}

func (p *peerState) listCounters() [11]*uint64 {
	return [...]*uint64{
		&p.sentCount, &p.sentBytes, &p.urgentCount, &p.acknowledgedCount, &p.acknowledgedBytes,
		&p.acknowledgedHeight, &p.receivedCount, &p.receivedBytes, &p.linkedHeight, &p.linkedAtHeight, &p.view,
	}
}

const peerStateSize = 12*8 + levelCount*32

func (p *peerState) appendTo(buffer []byte) []byte {
	for _, counter := range p.listCounters() {
		buffer = binary.BigEndian.AppendUint64(buffer, *counter)
	}
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(p.waitingSince))
	for level := range p.sent {
		buffer = append(buffer, p.sent[level][:]...)
	}
	return buffer
}

func decodePeerState(encoded []byte) (peer peerState) {
	reader := codec.NewReader(encoded)
	for _, counter := range peer.listCounters() {
		*counter = reader.ReadUint64()
	}
	peer.waitingSince = receipt.Timestamp(reader.ReadUint64())
	for level := range peer.sent {
		reader.ReadInto(peer.sent[level][:])
	}
	peer.upperLevels = peer.sent.foldLevels(1)
	return peer
}

func (p *peerState) computeRoot() proof.Hash { return proof.HashPair(p.sent[0], p.upperLevels) }

func (p *peerState) hashLeaf(id label.LedgerID) proof.Hash {
	return proof.ChannelLeaf{Peer: id, SentRoot: p.computeRoot(), ReceivedCount: p.receivedCount}.Hash()
}

// findNewBatches returns the batches of delivery that come next on the channel.
// It returns none unless the delivery links to the peer's previous header, so a
// sender cannot hide a fork by omitting the links.
func (p *peerState) findNewBatches(delivery *proof.Delivery) []proof.Batch {
	isLinked := delivery.Links.BaseHeight(&delivery.Certified.Header) <= p.linkedHeight ||
		len(delivery.Links.Bodies) == proof.MaxDeliveryLinks
	if !isLinked || delivery.FirstSequence > p.receivedCount || delivery.EndSequence() <= p.receivedCount {
		return nil
	}
	return delivery.Batches[p.receivedCount-delivery.FirstSequence:]
}

// hasNewStatus reports whether delivery has a new acknowledgement or view.
func (p *peerState) hasNewStatus(delivery *proof.Delivery) bool {
	return min(delivery.Acknowledged, p.sentCount) > p.acknowledgedCount || delivery.Certified.Certificate.View > p.view
}

// isChangedBy reports whether applying delivery now would have any effect.
func (p *peerState) isChangedBy(delivery *proof.Delivery) bool {
	return len(p.findNewBatches(delivery)) > 0 || p.hasNewStatus(delivery)
}

// advancePositions applies delivery to the counts of p and returns its new batches.
func (p *peerState) advancePositions(delivery *proof.Delivery) []proof.Batch {
	batches := p.findNewBatches(delivery)
	if len(batches) > 0 {
		p.receivedCount = delivery.EndSequence()
		p.receivedBytes += uint64(len(delivery.Encoded))
		p.linkedHeight = max(p.linkedHeight, delivery.Certified.Header.Height)
	}
	p.acknowledgedCount = max(p.acknowledgedCount, min(delivery.Acknowledged, p.sentCount))
	p.view = max(p.view, delivery.Certified.Certificate.View)
	return batches
}

// outboxBatch is a batch that its receiver has not acknowledged.
type outboxBatch struct {
	height uint64
	// sentBytes is the channel's total, including this batch.
	sentBytes uint64
	digest    proof.Hash
	// before holds the previous values of the levels that this batch updated.
	before accumulator
	// encoded is the proof.Batch. It aliases the record.
	encoded []byte
}

const outboxKeySize = 9

// makeOutboxKey returns the key of the batch that brought the count sent to peer to count.
func makeOutboxKey(peer label.LedgerID, count uint64) (key [outboxKeySize]byte) {
	key[0] = byte(peer)
	binary.BigEndian.PutUint64(key[1:], count)
	return key
}

// appendPrefix appends every field but encoded.
func (b *outboxBatch) appendPrefix(buffer []byte, count uint64) []byte {
	buffer = append(binary.AppendUvarint(binary.AppendUvarint(buffer, b.height), b.sentBytes), b.digest[:]...)
	for level := range countUpdatedLevels(count) {
		buffer = append(buffer, b.before[level][:]...)
	}
	return buffer
}

func decodeOutboxBatch(encoded []byte, count uint64) (batch outboxBatch) {
	reader := codec.NewReader(encoded)
	batch.height, batch.sentBytes = reader.ReadUvarint(), reader.ReadUvarint()
	reader.ReadInto(batch.digest[:])
	for level := range countUpdatedLevels(count) {
		reader.ReadInto(batch.before[level][:])
	}
	batch.encoded = reader.ReadFixed(reader.Len())
	return batch
}

const (
	linkKeySize   = 2
	linkSlotCount = proof.MaxDeliveryLinks + 1
)

func parseLinkKey(key []byte) (slot uint16) { return binary.BigEndian.Uint16(key) }

func makeLinkKey(height uint64) (key [linkKeySize]byte) {
	binary.BigEndian.PutUint16(key[:], uint16(height%linkSlotCount))
	return key
}

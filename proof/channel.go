package proof

import (
	"encoding/binary"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/label"
)

// maxHashSteps bounds the path from a batch to its channel's root.
const maxHashSteps = 1024 + MaxDeliveryBatches

// ChannelLeaf is what a header commits to about the channels with one peer.
type ChannelLeaf struct {
	Peer label.LedgerID
	// SentRoot commits to every batch ever sent to Peer.
	SentRoot Hash
	// ReceivedCount is the number of batches received from Peer.
	ReceivedCount uint64
}

// Hash returns the Merkle leaf of l under Header.ChannelsRoot.
func (l ChannelLeaf) Hash() Hash {
	var storage [55]byte
	buffer := append(append(storage[:0], "tessera/leaf\x00"...), byte(l.Peer))
	return hashing.Sum256(binary.BigEndian.AppendUint64(append(buffer, l.SentRoot[:]...), l.ReceivedCount))
}

// HashPair returns an interior node between batch digests and ChannelLeaf.SentRoot.
func HashPair(left, right Hash) Hash {
	var storage [72]byte
	return hashing.Sum256(append(append(append(storage[:0], "Tpair"...), left[:]...), right[:]...))
}

// HashStep is one application of HashPair on a path toward ChannelLeaf.SentRoot.
type HashStep struct {
	Sibling Hash
	// IsLeft reports whether Sibling is the left operand.
	IsLeft bool
}

// ChannelProof connects a hash inside one channel to a certified header.
type ChannelProof struct {
	Certified CertifiedHeader
	Receiver  label.LedgerID
	// Acknowledged is the number of batches that the sender has received from Receiver.
	Acknowledged uint64
	// Steps lead to ChannelLeaf.SentRoot, and LeafPath from the leaf to Header.ChannelsRoot.
	Steps    []HashStep
	LeafPath MerklePath
}

// Sender returns the ledger that certified the channel.
func (p *ChannelProof) Sender() label.LedgerID { return p.Certified.Header.Ledger }

func (p *ChannelProof) verifyPath(hash Hash) error {
	for _, step := range p.Steps {
		if step.IsLeft {
			hash = HashPair(step.Sibling, hash)
		} else {
			hash = HashPair(hash, step.Sibling)
		}
	}
	leaf := ChannelLeaf{Peer: p.Receiver, SentRoot: hash, ReceivedCount: p.Acknowledged}
	if root, ok := p.LeafPath.computeRoot(leaf.Hash()); !ok || root != p.Certified.Header.ChannelsRoot {
		return fmt.Errorf("%w: ledger %d, height %d: the header does not commit to these messages for ledger %d",
			ErrInvalidProof, p.Sender(), p.Certified.Header.Height, p.Receiver)
	}
	return nil
}

func (p *ChannelProof) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(append(p.Certified.AppendTo(buffer), byte(p.Receiver)), p.Acknowledged)
	buffer = codec.AppendCount(buffer, len(p.Steps))
	for index := range p.Steps {
		buffer = append(codec.AppendBool(buffer, p.Steps[index].IsLeft), p.Steps[index].Sibling[:]...)
	}
	return p.LeafPath.appendTo(buffer)
}

func (p *ChannelProof) decode(reader *codec.Reader) {
	p.Certified.decode(reader)
	p.Receiver = label.LedgerID(reader.ReadUint8())
	p.Acknowledged = reader.ReadBounded("acknowledged batch count", maxCounter)
	p.Steps = codec.Resize(p.Steps, reader.ReadCount("hash step", maxHashSteps))
	for index := range p.Steps {
		p.Steps[index].IsLeft = reader.ReadBool()
		reader.ReadInto(p.Steps[index].Sibling[:])
	}
	p.LeafPath.decode(reader)
}

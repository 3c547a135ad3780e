package proof

import (
	"encoding/binary"
	"math"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/common/hashing"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxCounter bounds heights and sequence numbers, so that sums of them cannot overflow.
const maxCounter = 1 << 62

// Hash is a SHA-256 hash.
type Hash = [32]byte

// Header summarizes one executed block. The first block has height 1 and a
// zero Parent.
type Header struct {
	Network receipt.NetworkID
	Ledger  label.LedgerID
	// Epoch is the key epoch whose replicas certify this header.
	Epoch  uint32
	Height uint64
	Parent Hash
	Time   receipt.Timestamp
	// InputsDigest is the hash of the block.
	InputsDigest Hash
	// EventsRoot is the Merkle root over HashEvent of each event.
	EventsRoot Hash
	// WritesDigest covers the block's writes to replicated state.
	WritesDigest Hash
	// ChannelsRoot commits to one ChannelLeaf per peer.
	ChannelsRoot Hash
}

// Hash returns the hash that votes sign and that the next header cites.
func (h *Header) Hash() Hash {
	return HashLink(h.Network, h.Ledger, h.Height, h.Parent, h.BodyDigest())
}

// BodyDigest covers the fields that HashLink does not take, so that 32 bytes
// link a header to its parent.
func (h *Header) BodyDigest() Hash {
	var buffer [160]byte
	return hashing.Sum256(h.appendBody(append(buffer[:0], "tessera/body\x00"...)))
}

// HashLink returns the hash of the header with the given position and body digest.
func HashLink(network receipt.NetworkID, ledger label.LedgerID, height uint64, parent, bodyDigest Hash) Hash {
	var storage [112]byte
	buffer := append(append(storage[:0], "tessera/header\x00"...), network[:]...)
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(ledger)), height)
	return hashing.Sum256(append(append(buffer, parent[:]...), bodyDigest[:]...))
}

func (h *Header) appendBody(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, uint64(h.Epoch)), uint64(h.Time))
	buffer = append(append(buffer, h.InputsDigest[:]...), h.EventsRoot[:]...)
	return append(append(buffer, h.WritesDigest[:]...), h.ChannelsRoot[:]...)
}

// AppendTo appends the canonical encoding of h.
func (h *Header) AppendTo(buffer []byte) []byte {
	buffer = append(append(buffer, h.Network[:]...), byte(h.Ledger))
	return h.appendBody(append(binary.AppendUvarint(buffer, h.Height), h.Parent[:]...))
}

// decode reads h from reader.
func (h *Header) decode(reader *codec.Reader) {
	reader.ReadInto(h.Network[:])
	h.Ledger = label.LedgerID(reader.ReadUint8())
	h.Height = reader.ReadBounded("height", maxCounter)
	reader.ReadInto(h.Parent[:])
	h.Epoch = uint32(reader.ReadBounded("epoch", math.MaxUint32))
	h.Time = receipt.Timestamp(reader.ReadUint64())
	reader.ReadInto(h.InputsDigest[:])
	reader.ReadInto(h.EventsRoot[:])
	reader.ReadInto(h.WritesDigest[:])
	reader.ReadInto(h.ChannelsRoot[:])
}

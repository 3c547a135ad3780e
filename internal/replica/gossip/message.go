package gossip

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

// summary is the only gossip message.
type summary struct {
	// isPoll asks for an immediate reply with all heads.
	isPoll bool
	// needsAcknowledgement is false if the summary only acknowledges, so that exchanges end.
	needsAcknowledgement bool
	// isClockTrusted is true if the sender has no reason to doubt time.
	isClockTrusted bool
	time           receipt.Timestamp
	// version identifies the sender's knowledge; acknowledged is the receiver's last version that it got.
	version, acknowledged uint64
	manifestVersion       uint64
	// epochs holds the sender's latest key epoch of each ledger.
	epochs []uint64
	// heads are those that changed since the receiver's last acknowledgement. One has no fingerprint: that of the
	// receiver's own ledger, if the sender's archive lacks its latest certificate. All others have the same salt.
	heads []head
	salt  uint64
	// manifest and epochChain are what the receiver's last summary lacked.
	manifest, epochChain []byte
	// segment contradicts a head of the receiver, or is the latest header of the
	// receiver's own ledger. segmentEpochs leads to its keys.
	segment       *Segment
	segmentEpochs []byte
}

func (s *summary) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, s.isPoll), s.needsAcknowledgement), s.isClockTrusted)
	for _, value := range []uint64{uint64(s.time), s.version, s.acknowledged, s.manifestVersion, uint64(len(s.epochs))} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	for _, epoch := range s.epochs {
		buffer = binary.AppendUvarint(buffer, epoch)
	}
	buffer = codec.AppendCount(binary.BigEndian.AppendUint64(buffer, s.salt), len(s.heads))
	for _, head := range s.heads {
		buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(append(buffer, byte(head.ledger)), head.height), head.fingerprint)
	}
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, s.manifest), s.epochChain)
	buffer = codec.AppendBool(buffer, s.segment != nil)
	if s.segment != nil {
		buffer = codec.AppendBytes(s.segment.Links.AppendTo(s.segment.Certified.AppendTo(buffer)), s.segmentEpochs)
	}
	return buffer
}

// decode reads exactly one summary into s, and reuses the memory of its epochs and heads.
func (s *summary) decode(encoded []byte) error {
	reader := codec.NewReader(encoded)
	epochs, heads := s.epochs, s.heads
	*s = summary{
		isPoll: reader.ReadBool(), needsAcknowledgement: reader.ReadBool(), isClockTrusted: reader.ReadBool(),
		time:    receipt.Timestamp(reader.ReadUvarint()),
		version: reader.ReadUvarint(), acknowledged: reader.ReadUvarint(), manifestVersion: reader.ReadUvarint(),
	}
	s.epochs = codec.Resize(epochs, reader.ReadCount("epoch", label.MaxLedgers))
	for index := range s.epochs {
		s.epochs[index] = reader.ReadUvarint()
	}
	s.salt = reader.ReadUint64()
	s.heads = codec.Resize(heads, reader.ReadCount("head", label.MaxLedgers))
	for index := range s.heads {
		s.heads[index] = head{ledger: label.LedgerID(reader.ReadUint8()), height: reader.ReadUvarint(), fingerprint: reader.ReadUint64(), salt: s.salt}
	}
	s.manifest, s.epochChain = reader.ReadBytes(), reader.ReadBytes()
	if reader.ReadBool() {
		s.segment = new(Segment)
		reader.Advance(s.segment.Certified.DecodeAt(reader.Position()))
		reader.Advance(s.segment.Links.DecodeAt(reader.Position()))
		s.segmentEpochs = reader.ReadBytes()
	}
	return reader.Finish()
}

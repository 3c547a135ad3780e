package compaction

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

// recordScanner shows a recordEncoder where the records are. It validates nothing, and the decoder does not depend
// on it: a record that it misreads only takes more space. Unlike those of a codec.Reader, its steps can be inlined.
type recordScanner struct {
	recordEncoder
	yielder
	// offset may pass end, the end of the current record. Nothing is read from there on.
	offset, end int
	// prefixStart and recordStart locate the length prefix and the kind of a request, message or event.
	prefixStart, recordStart int
}

func (s *recordScanner) readByte() byte {
	s.offset++
	if s.offset > s.end {
		return 0
	}
	return s.text[s.offset-1]
}

func (s *recordScanner) skipVarint() {
	for s.offset < s.end && s.text[s.offset] >= 0x80 {
		s.offset++
	}
	s.offset++
}

// readCount returns at most the number of remaining bytes.
func (s *recordScanner) readCount() int {
	count := uint64(s.readByte())
	if count >= 0x80 {
		s.offset--
		count, _ = binary.Uvarint(s.text[s.offset:s.end])
		s.skipVarint()
	}
	return int(min(count, uint64(max(s.end-s.offset, 0))))
}

// skipBytes skips a length-prefixed field.
func (s *recordScanner) skipBytes() {
	size := s.readCount()
	s.offset += size
}

// scanSection calls scan on the next length-prefixed field, and skips what that leaves.
func (s *recordScanner) scanSection(scan func(*recordScanner)) {
	size := s.readCount()
	outerEnd, end := s.end, s.offset+size
	if size > 0 {
		s.end = end
		scan(s)
	}
	s.offset, s.end = end, outerEnd
}

// scanRecord is scanSection for a record with a minimal length prefix of one or two bytes. scan gets its kind.
func (s *recordScanner) scanRecord(scan func(s *recordScanner, kind byte)) {
	s.addRecords(1)
	s.prefixStart = s.offset
	size, highBits := int(s.readByte()), 1
	if size >= 0x80 {
		highBits = int(s.readByte())
		size += (highBits - 1) << 7
	}
	outerEnd, end := s.end, s.offset+size
	if size == 0 || highBits == 0 || highBits >= 0x80 || end > outerEnd {
		s.offset = s.prefixStart
		s.skipBytes()
		return
	}
	s.recordStart, s.end = s.offset, end
	scan(s, s.readByte())
	s.offset, s.end = end, outerEnd
}

// addRecordCode adds the code that produces the current record.
func (s *recordScanner) addRecordCode(code byte) {
	s.addCode(code|byte(s.recordStart-s.prefixStart-1)*flagLongRecord, s.prefixStart, s.end)
}

// scanOpaque takes bytes that neither repeat nor compress.
func (s *recordScanner) scanOpaque(size int) {
	start := s.offset
	s.offset += size
	if s.offset <= s.end && size > 0 {
		s.addCode(codeOpaque, start, s.offset)
		s.columns[columnSizes].addUnsigned(size)
		s.literals = append(s.literals, s.text[start:s.offset]...)
	}
}

func (s *recordScanner) skipFixed(size int) { s.offset += size }

func (s *recordScanner) scanTime() {
	start := s.offset
	s.offset += wordBytes
	if s.offset <= s.end {
		s.addCode(codeTime, start, s.offset)
		s.encodeTime(start, &s.lastTime)
	}
}

func (s *recordScanner) scanOwnHeader() { s.scanCertifiedHeader((*recordScanner).scanOpaque) }

func (s *recordScanner) scanCertifiedHeader(scanHashes func(*recordScanner, int)) {
	s.offset += networkBytes + 1
	s.skipVarint() // height
	scanHashes(s, hashBytes)
	s.skipVarint() // epoch
	scanHashes(s, wordBytes+4*hashBytes)
	s.skipVarint() // view
	s.offset++     // signers
	scanHashes(s, proof.QuorumSize*signatureBytes)
}

func (s *recordScanner) scanBlock() {
	s.skipVarint() // height
	s.scanOpaque(hashBytes)
	s.scanTime()
	s.scanOpaque(s.readCount() * len(consensus.Nonce{}))
	s.skipVarint() // payload size
	for range s.readCount() {
		s.scanRecord((*recordScanner).scanRequest)
	}
	for range s.readCount() {
		s.scanSection((*recordScanner).scanDelivery)
	}
}

func (s *recordScanner) scanChannelProof(scanHashes func(*recordScanner, int)) {
	s.scanCertifiedHeader(scanHashes)
	s.offset++     // receiver
	s.skipVarint() // acknowledged count
	scanHashes(s, s.readCount()*(1+hashBytes))
	s.skipVarint() // leaf index
	s.skipVarint() // leaf count
	scanHashes(s, s.readCount()*hashBytes)
	linkCount := s.readCount()
	scanHashes(s, (linkCount+min(linkCount, 1))*hashBytes)
}

// scanRemovedProof takes a string, since such a proof depends only on its sender.
func (s *recordScanner) scanRemovedProof() {
	start := s.offset
	s.scanChannelProof((*recordScanner).skipFixed)
	if s.offset <= s.end {
		s.addCode(codeString, start, s.offset)
		s.encodeString(columnProofs, start, s.offset)
	}
}

func (s *recordScanner) scanDelivery() {
	heightOffset := s.offset + networkBytes + 1
	if heightOffset >= s.end || s.text[heightOffset] != 0 {
		s.scanChannelProof((*recordScanner).scanOpaque)
	} else {
		s.scanRemovedProof()
	}
	s.skipVarint() // first sequence number
	s.scanOpaque(hashBytes)
	for range s.readCount() {
		s.scanTime()
		for range s.readCount() {
			s.scanRecord((*recordScanner).scanMessage)
		}
	}
}

func (s *recordScanner) scanRequest(kind byte) {
	if message.RequestKind(kind) == message.RequestOrder {
		s.encodeTransfer(false)
	}
}

func (s *recordScanner) scanMessage(kind byte) {
	if message.Kind(kind).IsStatement() {
		s.encodeTransfer(true)
	} else if s.end-s.offset == orderIDBytes {
		s.addRecordCode(codeReply)
		s.replyOffsets = append(s.replyOffsets, uint32(s.recordStart))
	}
}

func (s *recordScanner) scanEvents() {
	for s.offset < s.end {
		s.scanRecord((*recordScanner).scanEvent)
	}
}

func (s *recordScanner) scanEvent(kind byte) {
	var isEncoded bool
	switch message.EventKind(kind) {
	case message.EventEndorsed:
		s.encodeEndorsed()
		return
	case message.EventExported:
		isEncoded = s.encodeExported()
	case message.EventSettled:
		isEncoded = s.encodeSettled()
	case message.EventRegistered:
		isEncoded = s.encodeRegistered()
	default:
	}
	if idEnd := s.recordStart + 1 + orderIDBytes; !isEncoded && idEnd <= s.end {
		s.addEventCode(codeEvent, s.findOrder(s.recordStart+1))
		s.addBytes(columnFraming, idEnd, s.end)
	}
}

package compaction

import "encoding/binary"

// fieldScanner shows a fieldEncoder where the fields of the common records are. It validates
// nothing, and the decoder does not depend on it: a record that it misreads only takes more space.
// Unlike those of a codec.Reader, its steps are small enough to be inlined.
type fieldScanner struct {
	*fieldEncoder
	// offset may pass end, the end of the current record. Nothing is read from there on.
	offset, end int
}

// scanRecord calls scan on the next length-prefixed record, and skips what that leaves.
func (s *fieldScanner) scanRecord(scan func(*fieldScanner)) {
	size := s.readCount()
	outerEnd, end := s.end, s.offset+size
	if size > 0 {
		s.end, s.hasReference = end, false
		scan(s)
	}
	s.offset, s.end = end, outerEnd
}

func (s *fieldScanner) skipFixed(size int) { s.offset += size }

func (s *fieldScanner) readByte() byte {
	s.offset++
	if s.offset > s.end {
		return 0
	}
	return s.text[s.offset-1]
}

func (s *fieldScanner) skipVarint() {
	for s.offset < s.end && s.text[s.offset] >= 0x80 {
		s.offset++
	}
	s.offset++
}

// skipPrefix reports whether the record continues with prefix, and skips only that.
func (s *fieldScanner) skipPrefix(prefix string) bool {
	end := s.offset + len(prefix)
	if end > s.end || string(s.text[s.offset:end]) != prefix {
		return false
	}
	s.offset = end
	return true
}

// readCount returns at most the number of remaining bytes.
func (s *fieldScanner) readCount() int {
	count := uint64(s.readByte())
	if count >= 0x80 {
		s.offset--
		count, _ = binary.Uvarint(s.text[s.offset:s.end])
		s.skipVarint()
	}
	return int(min(count, uint64(max(s.end-s.offset, 0))))
}

// skipBytes skips a length-prefixed field.
func (s *fieldScanner) skipBytes() { s.skipFixed(s.readCount()) }

// takeField returns the offset of the next size bytes, if the record has them.
func (s *fieldScanner) takeField(size int) (start int, isPresent bool) {
	s.offset += size
	return s.offset - size, s.offset <= s.end
}

func (s *fieldScanner) scanField(class fieldClass) {
	start, isPresent := s.takeField(fieldSizes[class])
	if isPresent {
		s.encodeField(class, start, fieldSizes[class])
	}
}

func (s *fieldScanner) scanRepliedID() {
	start, isPresent := s.takeField(orderIDBytes)
	if isPresent {
		s.encodeRepliedID(start)
	}
}

// scanOpaque takes bytes that neither repeat nor compress.
func (s *fieldScanner) scanOpaque(size int) {
	start, isPresent := s.takeField(size)
	if isPresent && size > 0 {
		s.encodeBytes(operationOpaque, &s.literals, start, s.offset)
	}
}

func (s *fieldScanner) scanSignature() {
	start, isPresent := s.takeField(signatureBytes)
	if isPresent {
		s.encodeSignature(start)
	}
}

func (s *fieldScanner) scanTime(operation byte) {
	start, isPresent := s.takeField(wordBytes)
	if isPresent {
		s.encodeTime(operation, start)
	}
}

// finishString takes the bytes that were skipped since start as a string.
func (s *fieldScanner) finishString(start int) {
	if s.offset <= s.end {
		s.encodeString(start, s.offset)
	}
}

// finishTransfer ends an order whose ID can be derived.
func (s *fieldScanner) finishTransfer(operation byte) {
	if s.offset <= s.end {
		s.encodeTransfer(operation, s.offset)
	}
}

package compaction

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

const (
	wordBytes = 8
	// shortBytes is the size of every copy of a field or of plain text. A copy of the exact size would
	// be a call with unpredictable branches, so buffers have paddingBytes more, with any contents.
	shortBytes   = 32
	paddingBytes = 3 * shortBytes
)

// copyShort copies halves, which the compiler inlines although they may overlap.
func copyShort(target, source *[shortBytes]byte) {
	const half = shortBytes / 2
	*(*[half]byte)(target[:]) = [half]byte(source[:])
	*(*[half]byte)(target[half:]) = [half]byte(source[half:])
}

func getShort(data []byte, offset int) *[shortBytes]byte {
	return (*[shortBytes]byte)(data[offset : offset+shortBytes : offset+shortBytes])
}

// loadWord returns the first size bytes of data, or wordBytes of them, in little-endian order.
func loadWord(data *[shortBytes]byte, size int) uint64 {
	return binary.LittleEndian.Uint64(data[:]) & (1<<uint(8*size) - 1)
}

// outputStream collects one kind of the encoder's output.
type outputStream []byte

func (s *outputStream) addByte(value byte) { *s = append(*s, value) }

func (s *outputStream) addShort(source *[shortBytes]byte, size int) {
	if cap(*s)-len(*s) < shortBytes {
		*s = codec.Reserve(*s, shortBytes)
	}
	copyShort(getShort(*s, len(*s)), source)
	*s = (*s)[:len(*s)+size]
}

// addPadding returns s with the capacity that an inputStream needs.
func (s *outputStream) addPadding() []byte {
	*s = codec.Reserve(*s, paddingBytes)
	return *s
}

func (s *outputStream) addUnsigned(value int) { *s = binary.AppendUvarint(*s, uint64(value)) }
func (s *outputStream) addSigned(value int64) { *s = binary.AppendVarint(*s, value) }

// inputStream reads what an outputStream collected. The capacity of data has paddingBytes more.
// A read past its end returns any bytes, and leaves offset above its length.
type inputStream struct {
	data   []byte
	offset int
}

func (s *inputStream) skipBytes(size int) { s.offset = min(s.offset+size, len(s.data)+1) }

func (s *inputStream) readShort(size int) *[shortBytes]byte {
	field := getShort(s.data, s.offset)
	s.skipBytes(size)
	return field
}

func (s *inputStream) readBytes(size uint64) []byte {
	start := min(s.offset, len(s.data))
	s.skipBytes(int(min(size, uint64(len(s.data)+1))))
	return s.data[start:min(s.offset, len(s.data))]
}

func (s *inputStream) readByte() byte { return s.readShort(1)[0] }

func (s *inputStream) readUnsigned() uint64 {
	encoded := getShort(s.data, s.offset)
	// A branch on the size would be unpredictable for the indexes of keys and strings.
	if first, second := uint64(encoded[0]), uint64(encoded[1]); first&second < 0x80 {
		isLong := first >> 7
		s.skipBytes(1 + int(isLong))
		return first&0x7f | second<<7&-isLong
	}
	value, size := binary.Uvarint(encoded[:])
	s.skipBytes(max(size, 1))
	return value
}

func (s *inputStream) readSigned() int64 {
	encoded := s.readUnsigned()
	return int64(encoded>>1) ^ -int64(encoded&1)
}

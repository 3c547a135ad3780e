// Package codec has the primitives of Tessera's canonical binary encoding:
// big-endian fixed-width integers, minimal unsigned varints and
// length-prefixed byte strings. Every value has exactly one encoding, so
// encoded bytes can be hashed and signed.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed matches every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// AppendBytes appends value with a varint length prefix.
func AppendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendString appends value with a varint length prefix.
func AppendString(buffer []byte, value string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendCount appends the element count of a list.
func AppendCount(buffer []byte, count int) []byte {
	return binary.AppendUvarint(buffer, uint64(count))
}

// AppendBool appends value as one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Reader decodes values from a byte slice without copying it. After the first
// error every method returns a zero value, so a decoder checks Finish once.
type Reader struct {
	data   []byte
	offset int
	err    error
	// These describe the first read past the end. Err formats it later, which keeps
	// the fixed-size reads small enough to be inlined.
	truncatedOffset, truncatedSize int
}

// NewReader returns a Reader positioned at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// NewReaderAt returns a Reader positioned at offset, which must be from 0 to len(data).
func NewReaderAt(data []byte, offset int) Reader { return Reader{data: data, offset: offset} }

// Failf records a decoding error unless one is already recorded.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.Err() == nil {
		r.err = fmt.Errorf("%w at offset %d: %s", ErrMalformed, r.offset, fmt.Sprintf(format, arguments...))
	}
	r.offset = len(r.data)
}

// Err returns the first decoding error.
func (r *Reader) Err() error {
	if r.truncatedSize != 0 {
		r.formatTruncation()
	}
	return r.err
}

func (r *Reader) formatTruncation() {
	if r.err == nil {
		r.err = fmt.Errorf("%w at offset %d: expected %d bytes, %d remain", ErrMalformed, r.truncatedOffset, r.truncatedSize, len(r.data)-r.truncatedOffset)
	}
}

func (r *Reader) markTruncated(size int) {
	if r.truncatedSize == 0 {
		r.truncatedOffset = r.offset
		r.truncatedSize = size
	}
	r.offset = len(r.data)
}

// Finish returns the first decoding error, or an error if bytes remain.
func (r *Reader) Finish() error {
	if remaining := r.Len(); remaining > 0 {
		r.Failf("%d trailing bytes", remaining)
	}
	return r.Err()
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) - r.offset }

// Offset returns the number of bytes read.
func (r *Reader) Offset() int { return r.offset }

// Position returns the arguments for a DecodeAt method. Public types have that
// method instead of one that takes a Reader, which other modules cannot name:
//
//	reader.Advance(state.DecodeAt(reader.Position()))
func (r *Reader) Position() (data []byte, offset int) { return r.data, r.offset }

// Advance takes the results of a DecodeAt method. It keeps an earlier error.
func (r *Reader) Advance(end int, err error) {
	r.offset = end
	if err != nil && r.err == nil && r.truncatedSize == 0 {
		r.err = err
	}
}

// SliceFrom returns the bytes read since start, an earlier result of Offset.
func (r *Reader) SliceFrom(start int) []byte { return r.data[start:r.offset:r.offset] }

// ReadFixed returns the next size bytes, aliasing the input, or nil on error.
func (r *Reader) ReadFixed(size int) []byte {
	unread := r.data[r.offset:]
	if uint(size) > uint(len(unread)) {
		r.markTruncated(size)
		return nil
	}
	r.offset += size
	return unread[:size:size]
}

// ReadInto fills destination with the next len(destination) bytes.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadFixed(len(destination))) }

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() uint8 {
	if r.offset >= len(r.data) {
		r.markTruncated(1)
		return 0
	}
	r.offset++
	return r.data[r.offset-1]
}

// ReadBool reads one byte that must be 0 or 1.
func (r *Reader) ReadBool() bool {
	value := r.ReadUint8()
	if value > 1 {
		r.Failf("boolean is %d, expected 0 or 1", value)
	}
	return value == 1
}

// ReadUint32 reads a big-endian 32-bit integer.
func (r *Reader) ReadUint32() uint32 {
	if field := r.ReadFixed(4); field != nil {
		return binary.BigEndian.Uint32(field)
	}
	return 0
}

// ReadUint64 reads a big-endian 64-bit integer.
func (r *Reader) ReadUint64() uint64 {
	if field := r.ReadFixed(8); field != nil {
		return binary.BigEndian.Uint64(field)
	}
	return 0
}

// ReadLittleEndian reads a little-endian integer of size bytes, at most 8.
func (r *Reader) ReadLittleEndian(size int) (value uint64) {
	if unread := r.data[r.offset:]; len(unread) >= 8 { // no branch depends on size
		r.offset += size
		return binary.LittleEndian.Uint64(unread) & (1<<uint(8*size) - 1)
	}
	for index, part := range r.ReadFixed(size) {
		value |= uint64(part) << (8 * index)
	}
	return value
}

// ReadUvarint reads an unsigned varint and rejects a non-minimal one.
func (r *Reader) ReadUvarint() uint64 {
	if unread := r.data[r.offset:]; len(unread) > 0 && unread[0] < 0x80 {
		r.offset++
		return uint64(unread[0])
	}
	if value, size := DecodeShortUvarint(r.data[r.offset:]); size > 0 {
		r.offset += size
		return value
	}
	value, size := binary.Uvarint(r.data[r.offset:])
	if size <= 0 || (size > 1 && r.data[r.offset+size-1] == 0) {
		r.Failf("varint is truncated, too large or not minimal")
		return 0
	}
	r.offset += size
	return value
}

// ReadCount reads the element count of a list. It rejects a count above limit
// or above the number of unread bytes, so the input size bounds allocations.
func (r *Reader) ReadCount(name string, limit int) int {
	var count uint64
	if unread := r.data[r.offset:]; len(unread) > 0 && unread[0] < 0x80 {
		count, r.offset = uint64(unread[0]), r.offset+1 // saves a call for most counts
	} else {
		count = r.ReadUvarint()
	}
	switch {
	case count > uint64(limit):
		r.Failf("%s count is %d, limit is %d", name, count, limit)
	case count > uint64(r.Len()):
		r.Failf("%s count is %d, but only %d bytes remain", name, count, r.Len())
	default:
		return int(count)
	}
	return 0
}

// ReadBytes reads a length-prefixed byte string, aliasing the input.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadCount("byte", len(r.data))) }

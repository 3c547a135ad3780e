package storage

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

type recordKind uint8

const (
	// recordMarker states that everything before it was synced. Its height field
	// holds the segment's salt, so a scan can find it after a damaged record.
	recordMarker recordKind = iota + 1
	recordState             // fields: state, locations of the uncommitted blocks
	recordBlock             // fields: block, lock
	recordCommit            // fields: certified header, events, fingerprints
	// The other kinds are in archive files.
	recordFrame      // fields: compressed entries; the height is the lowest one
	recordFrameTable // fields: frame table
)

const (
	// MaxRecordBytes limits the fields of one append.
	MaxRecordBytes = 1 << 30
	// A record starts with checksum (4 bytes), size (4), kind (1) and height (8).
	recordKindOffset   = 8
	recordHeightOffset = 9
	recordHeaderBytes  = recordHeightOffset + 8
)

type record struct {
	kind   recordKind
	height uint64
	time   int64
	fields [3][]byte
	// isCompressed is set between compressRecord and decompressRecord.
	isCompressed bool
}

// extent locates a record in its segment.
type extent struct{ offset, size uint32 }

func (e extent) end() int64 { return int64(e.offset) + int64(e.size) }

func (e extent) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, e.offset), e.size)
}

func readExtent(reader *codec.Reader) extent { return extent{reader.ReadUint32(), reader.ReadUint32()} }

func (r *record) countFieldBytes() int { return len(r.fields[0]) + len(r.fields[1]) + len(r.fields[2]) }

// computeRecordChecksum depends on the salt and the offset, so a record is valid
// only where it was written, and a client cannot embed one in a request.
func computeRecordChecksum(encoded []byte, salt uint64, offset uint32) uint32 {
	return crc32.Update(uint32(salt)^offset, castagnoliTable, encoded[checksumBytes:])
}

func appendRecord(output *appender, salt uint64, r record) extent {
	output.reserveBytes(recordHeaderBytes + 4*binary.MaxVarintLen64 + r.countFieldBytes())
	offset, start := uint32(output.size()), len(output.buffer)
	kind := byte(r.kind)
	if r.isCompressed {
		kind |= compressedFlag
	}
	buffer := append(binary.BigEndian.AppendUint64(output.buffer, 0), kind)
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, r.height), uint64(r.time))
	for _, field := range r.fields {
		buffer = codec.AppendBytes(buffer, field)
	}
	output.buffer = buffer
	encoded := buffer[start:]
	binary.BigEndian.PutUint32(encoded[checksumBytes:], uint32(len(encoded)))
	binary.BigEndian.PutUint32(encoded, computeRecordChecksum(encoded, salt, offset))
	return extent{offset, uint32(len(encoded))}
}

// parseRecordSize returns the unverified size in the header of a record.
func parseRecordSize(header []byte) uint32 { return binary.BigEndian.Uint32(header[checksumBytes:]) }

// parseRecordKind returns the unverified kind in the header of a record.
func parseRecordKind(header []byte) recordKind {
	return recordKind(header[recordKindOffset] &^ compressedFlag)
}

// parseRecord decodes the record at the start of data, which was read at offset.
// The fields alias data.
func parseRecord(data []byte, salt uint64, offset uint32) (r record, location extent, valid bool) {
	if len(data) < recordHeaderBytes {
		return r, location, false
	}
	size := parseRecordSize(data)
	if size < recordHeaderBytes || int(size) > len(data) ||
		binary.BigEndian.Uint32(data) != computeRecordChecksum(data[:size], salt, offset) {
		return r, location, false
	}
	reader := codec.NewReader(data[recordHeightOffset:size])
	r.kind, r.isCompressed = parseRecordKind(data), data[recordKindOffset]&compressedFlag != 0
	r.height, r.time = reader.ReadUint64(), int64(reader.ReadUvarint())
	for index := range r.fields {
		if field := reader.ReadBytes(); len(field) > 0 {
			r.fields[index] = field
		}
	}
	return r, extent{offset, size}, reader.Finish() == nil
}

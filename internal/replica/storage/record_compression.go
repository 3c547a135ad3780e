package storage

import (
	"github.com/klauspost/compress/s2"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

const (
	// compressedFlag in the kind byte marks a record whose block or events are an S2 block.
	compressedFlag = 0x80
	// minCompressedBytes exempts the fields that would rarely save a page.
	minCompressedBytes = 1024
)

// getBulkField returns the block of a block record, and the events of a commit record.
func (r *record) getBulkField() *[]byte {
	if r.kind == recordCommit {
		return &r.fields[1]
	}
	return &r.fields[0]
}

// compressRecord returns r in the form to append, which may alias buffer.
func compressRecord(r record, buffer *[]byte) record {
	field := r.getBulkField()
	if len(*field) < minCompressedBytes {
		return r
	}
	*buffer = codec.Resize(*buffer, s2.MaxEncodedLen(len(*field)))
	compressed := s2.Encode(*buffer, *field)
	if len(compressed) < len(*field) {
		*field, r.isCompressed = compressed, true
	}
	return r
}

// decompressRecord reverses compressRecord. A scan does not need it, because the checksum covers the stored form.
func decompressRecord(r record) (decompressed record, valid bool) {
	if !r.isCompressed {
		return r, true
	}
	field := r.getBulkField()
	decoded, err := s2.Decode(nil, *field)
	*field, r.isCompressed = decoded, false
	return r, err == nil
}

package storage

import (
	"maps"
	"sync"
	"unsafe"

	"github.com/klauspost/compress/s2"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

const (
	// compressedFlag in the kind byte marks a record whose block or events are an S2 block.
	compressedFlag = 0x80
	// minCompressedBytes exempts the fields that would rarely save a page.
	minCompressedBytes = 1024
	// minSkippedBytes limits Options.SkipsCompression to the fields of a busy ledger.
	minSkippedBytes = 128 << 10
)

// compressionBuffers holds *[]byte. A full window needs several, which the garbage collector frees afterwards.
var compressionBuffers = sync.Pool{New: func() any { return new([]byte) }}

// getBulkField returns the block of a block record, and the events of a commit record.
func (r *record) getBulkField() *[]byte {
	if r.kind == recordCommit {
		return &r.fields[1]
	}
	return &r.fields[0]
}

// compressRecord returns r in the form to append, which may alias buffer.
func (s *Store) compressRecord(r record, buffer *[]byte) record {
	field := r.getBulkField()
	if len(*field) < minCompressedBytes || len(*field) >= minSkippedBytes && s.options.SkipsCompression != nil && s.options.SkipsCompression() {
		return r
	}
	*buffer = codec.Resize(*buffer, s2.MaxEncodedLen(len(*field)))
	compressed := s2.Encode(*buffer, *field)
	if len(compressed) < len(*field) {
		*field, r.isCompressed = compressed, true
	}
	return r
}

// preparedEvents is the result of PrepareCommit. stored is a commit record with no other field.
type preparedEvents struct {
	events []byte
	stored record
}

// PrepareCommit compresses events, so that an AppendCommit at height with the same slice need not.
// The caller must not modify events afterwards. It is concurrent.
func (s *Store) PrepareCommit(height uint64, events []byte) {
	if isReplayed := height <= s.CommittedHeight(); isReplayed || len(events) < minCompressedBytes {
		return
	}
	stored := s.compressRecord(record{kind: recordCommit, fields: [3][]byte{nil, events}}, new([]byte))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.preparedEvents[height] = preparedEvents{events, stored}
}

// compressCommit is compressRecord, unless PrepareCommit has done that work.
func (s *Store) compressCommit(r record) record {
	s.mutex.Lock()
	prepared, events := s.preparedEvents[r.height], r.getBulkField()
	maps.DeleteFunc(s.preparedEvents, func(height uint64, _ preparedEvents) bool { return height <= r.height })
	s.mutex.Unlock()
	if len(prepared.events) != len(*events) || unsafe.SliceData(prepared.events) != unsafe.SliceData(*events) {
		return s.compressRecord(r, &s.commitBuffer)
	}
	*events, r.isCompressed = *prepared.stored.getBulkField(), prepared.stored.isCompressed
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

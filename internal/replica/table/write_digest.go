package table

import (
	"encoding/binary"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// writeBufferSize is how many bytes of encoded writes are hashed in one call.
const writeBufferSize = 2 << 10

// Operation codes in the write digest of format version 1.
const (
	operationPut = iota
	operationDelete
)

// hashPut adds a write to the digest, and returns the record for its slot, which key and value
// may alias. The record is valid until the next write.
func (s *Store) hashPut(layout *schema, key, value []byte) (record []byte) {
	buffer := s.appendWritePrefix(layout, operationPut)
	if s.hasVersion1Digest {
		buffer = codec.AppendBytes(append(buffer, key...), value)
	}
	s.writeBuffer = layout.appendRecord(buffer, key, value)
	record = s.writeBuffer[len(buffer):]
	if s.hasVersion1Digest {
		s.writeBuffer = s.writeBuffer[:len(buffer)]
	}
	return record
}

func (s *Store) hashDelete(layout *schema, key []byte) {
	s.writeBuffer = codec.AppendBytes(append(s.appendWritePrefix(layout, operationDelete), key...), nil)
}

// appendWritePrefix returns s.writeBuffer with the table and operation of the next write.
func (s *Store) appendWritePrefix(layout *schema, operation byte) []byte {
	if len(s.writeBuffer) >= writeBufferSize {
		s.flushWrites()
	}
	if s.hasVersion1Digest {
		return binary.AppendUvarint(s.writeBuffer, uint64(layout.version1ID)<<1|uint64(operation))
	}
	return append(binary.LittleEndian.AppendUint32(s.writeBuffer, layout.nameHash), operation)
}

func (s *Store) flushWrites() {
	_, _ = s.writeHash.Write(s.writeBuffer) // never fails
	s.writeBuffer = s.writeBuffer[:0]
}

// BeginVersion1 is Begin for a transaction with the write digest of format version 1.
func (s *Store) BeginVersion1() {
	s.Begin()
	s.hasVersion1Digest = true
}

// findVersion1ID returns what identifies a table in such a digest.
func (s *Store) findVersion1ID(layout *schema) uint32 {
	if index := slices.Index(s.options.Version1Names, layout.name); index >= 0 {
		return uint32(index)
	}
	return layout.nameHash | 1<<31
}

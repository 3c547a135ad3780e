package table

import (
	"encoding/binary"
	"math/bits"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// MaxValueSize is the largest value of a blob table, in bytes.
const MaxValueSize = 1<<24 - 1

// A live slot is: tagLive, a 3-byte value size (blob tables only), key, value.
// A free slot is: tagFree, a 4-byte link to the next free slot. The rest is zero.
const (
	tagFree = 0
	tagLive = 1

	fixedHeaderSize = 1
	blobHeaderSize  = 4
	freeHeaderSize  = 5

	variableSize = -1
)

// A blob table keeps each record in the smallest size class that fits it:
// multiples of 8 bytes up to 256, then two classes per power of two.
const (
	blobClassBits    = 7
	linearClassStep  = 8
	linearClassCount = 32
	linearClassBits  = 8
)

// schema is the immutable declaration of a table.
type schema struct {
	name       string
	id         uint32
	keySize    int
	valueSize  int // or variableSize
	headerSize int
	classBits  uint8
	spillLimit int64 // 0: never spill
	coldLimit  int64 // 0: never move records to cold files
	// routingOffset locates the byte of a key that selects its partition, if isPartitioned is set.
	routingOffset int
	isPartitioned bool
	// hasOwnArena lets the table's memory be freed when its records have become cold.
	hasOwnArena bool
	// nameHash identifies the table in write digests and checkpoints. id, its index in the store, is never stored.
	nameHash   uint32
	version1ID uint32
}

// location identifies a slot: its index in a slab, then classBits of size class.
type location uint32

func (s *schema) makeLocation(class int, slot uint32) location {
	return location(slot<<(s.classBits&31) | uint32(class))
}

func (s *schema) splitLocation(at location) (class int, slot uint32) {
	classBits := s.classBits & 31 // the mask removes the shifts' range checks
	return int(at & (1<<classBits - 1)), uint32(at) >> classBits
}

// getMaxSlotCount returns the limit of slots in one size class.
func (s *schema) getMaxSlotCount() uint32 { return (1<<32 - 1) >> s.classBits }

func (s *schema) getClass(valueSize int) int {
	if s.valueSize != variableSize {
		return 0
	}
	lastOffset := s.headerSize + s.keySize + valueSize - 1
	if lastOffset < linearClassStep*linearClassCount {
		return lastOffset / linearClassStep
	}
	exponent := bits.Len(uint(lastOffset)) - 1
	return linearClassCount + 2*(exponent-linearClassBits) + lastOffset>>(exponent-1)&1
}

func (s *schema) getSlotSize(class int) int {
	switch {
	case s.valueSize != variableSize:
		return max(s.headerSize+s.keySize+s.valueSize, freeHeaderSize)
	case class < linearClassCount:
		return (class + 1) * linearClassStep
	}
	class -= linearClassCount
	return (3 + class%2) << (linearClassBits - 1 + class/2)
}

func (s *schema) appendRecord(buffer, key, value []byte) []byte {
	if s.valueSize == variableSize {
		buffer = binary.BigEndian.AppendUint32(buffer, tagLive<<24|uint32(len(value)))
	} else {
		buffer = append(buffer, tagLive)
	}
	return append(append(buffer, key...), value...)
}

// getRecordSize returns how many bytes of a live slot are in use.
func (s *schema) getRecordSize(slot []byte) int {
	if s.valueSize == variableSize {
		return s.headerSize + s.keySize + int(binary.BigEndian.Uint32(slot)&MaxValueSize)
	}
	return s.headerSize + s.keySize + s.valueSize
}

func (s *schema) getKey(slot []byte) []byte {
	end := s.headerSize + s.keySize
	return slot[s.headerSize:end:end]
}

func (s *schema) getValue(slot []byte) []byte {
	end := s.getRecordSize(slot)
	return slot[s.headerSize+s.keySize : end : end]
}

func (s *schema) appendDeclaration(buffer []byte) []byte {
	buffer = codec.AppendString(buffer, s.name)
	buffer = codec.AppendCount(buffer, s.keySize)
	return codec.AppendCount(buffer, s.valueSize-variableSize)
}

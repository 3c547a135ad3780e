package table

import (
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// ChunkSize is the size of every chunk of a stream but the last, in bytes.
const ChunkSize = storagetypes.MaxChunkBytes

// Stored tables are streams of frames, cut into chunks without regard to them. A
// frame is a 4-byte size, a kind and a body. The first one is the header.
const (
	frameHeader = iota // format version, then the rest
	frameVersion1Page
	frameVersion1Spilled
	frameSequence      // the sequence number of the increment that starts here
	frameSlots         // name hash, size class, page, slot count (0: all), gaps between the slots, slots
	frameSpilledPut    // name hash, key, value
	frameSpilledDelete // name hash, key
)

const (
	frameSizeBytes = 4
	maxFrameSize   = 32 << 20
)

func writeFrame(output *storagetypes.ChunkWriter, kind byte, appendBody func(buffer []byte) []byte) error {
	return output.WriteAppended(func(buffer []byte) []byte {
		start := len(buffer)
		buffer = appendBody(append(binary.BigEndian.AppendUint32(buffer, 0), kind))
		binary.BigEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-frameSizeBytes))
		return buffer
	})
}

// countUsedClasses excludes the trailing slabs that only reverted writes created.
func (c *contents) countUsedClasses() int {
	count := len(c.slabs)
	for count > 0 && c.slabs[count-1].slotCount == 0 {
		count--
	}
	return count
}

func (c *contents) isEmpty() bool { return c.countUsedClasses() == 0 && c.spilledCount == 0 }

func (c *contents) appendSlabHeaders(header []byte) []byte {
	header = codec.AppendCount(header, c.countUsedClasses())
	for class := range c.countUsedClasses() {
		source := &c.slabs[class]
		for _, field := range []uint32{source.slotCount, source.freeLink, source.spillCursor} {
			header = binary.AppendUvarint(header, uint64(field))
		}
	}
	return header
}

func (c *contents) decodeSlabHeaders(layout *schema, reader *codec.Reader) {
	c.slabs = make([]slab, reader.ReadCount("size class", layout.getClass(MaxValueSize)+1))
	for class := range c.slabs {
		restored := &c.slabs[class]
		*restored = newSlab(layout.getSlotSize(class))
		restored.slotCount = uint32(reader.ReadBounded("slotCount", uint64(layout.getMaxSlotCount())))
		restored.freeLink = uint32(reader.ReadBounded("freeLink", uint64(restored.slotCount)))
		restored.spillCursor = uint32(reader.ReadBounded("spillCursor", uint64(restored.slotCount)))
		c.memory.expectedBytes += restored.getSizeBytes()
	}
}

package compaction

import (
	"bytes"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// A collision in a table only costs a repeated literal.
const (
	valueTableBits = 17
	keyTableBits   = 15
)

// fieldEncoder turns the fields of a text into operations. Fields must ascend and not overlap.
type fieldEncoder struct {
	frameState
	streams  [streamCount][]byte
	literals []byte
	// encodedBytes is the length of the text that the operations produce.
	encodedBytes int
	// The tables map a hash to the latest index in values and in keys.
	valueTable [1 << valueTableBits]uint32
	keyTable   [1 << keyTableBits]uint32
	// recentClasses has the classes of the last three fields.
	recentClasses     uint16
	expectedDistances [1 << (3 * classBits)]int8
	// hasReference reports that the cursor is at a field that the current record repeats.
	hasReference bool
}

func (e *fieldEncoder) reset() {
	e.frameState.reset()
	for index := range e.streams {
		e.streams[index] = e.streams[index][:0]
	}
	e.literals, e.encodedBytes, e.recentClasses = e.literals[:0], 0, 0
	clear(e.valueTable[:])
	clear(e.keyTable[:])
	clear(e.expectedDistances[:])
}

// addOperation adds the plain text before start, and operation, which produces size bytes.
func (e *fieldEncoder) addOperation(operation byte, start, size int) (plainStream *[]byte) {
	e.streams[streamOperations] = append(e.streams[streamOperations], operation)
	plainStream = &e.streams[e.selectPlainStream(operation)]
	if start == e.encodedBytes {
		*plainStream = append(*plainStream, 0) // saves a call for half of the operations
	} else {
		*plainStream = codec.AppendBytes(*plainStream, e.text[e.encodedBytes:start])
	}
	e.encodedBytes = start + size
	return plainStream
}

func addSize(stream *[]byte, size int) { *stream = codec.AppendCount(*stream, size) }

// encodeOpaque takes bytes that neither repeat nor compress, unless they are a removed proof.
func (e *fieldEncoder) encodeOpaque(start, size int) {
	field := e.text[start : start+size]
	if field[0] == 0 && bytes.Equal(field[1:], field[:size-1]) {
		addSize(e.addOperation(operationZeros, start, size), size)
	} else {
		addSize(e.addOperation(operationOpaque, start, size), size)
		e.literals = append(e.literals, field...)
	}
}

func (e *fieldEncoder) encodeTime(operation byte, start int) {
	time, lastTime := binary.BigEndian.Uint64(e.text[start:]), &e.lastTimes[operation-operationDeadline]
	e.streams[streamTimes] = binary.AppendVarint(e.streams[streamTimes], int64(time-*lastTime))
	*lastTime = time
	e.addOperation(operation, start, 8)
}

func (e *fieldEncoder) encodeTransfer(operation byte, start, end int) {
	addSize(e.addOperation(operation, end, 0), end-start)
	e.addTransfer(operation, start, end)
}

// encodeOrderIDs appends the IDs of the latest transfers to the text, for later fields to refer to.
func (e *fieldEncoder) encodeOrderIDs(hasher *orderHasher) {
	start, transfers := len(e.text), e.transfers[e.hashedCount:]
	e.text = hasher.appendOrderIDs(e.text, transfers)
	e.addOperation(operationOrderIDs, start, len(e.text)-start)
	e.bindOrderIDs()
	for _, transfer := range transfers {
		e.indexValue(transfer.valueIndex)
		e.indexValue(transfer.valueIndex + 1)
	}
	for _, offset := range e.deferredOffsets {
		e.encodeDeferredID(offset, start)
	}
	e.deferredOffsets = e.deferredOffsets[:0]
}

func (e *fieldEncoder) deferOrderID(start int) {
	e.addOperation(operationDeferred, start, fieldSizes[classOrderID])
	e.deferredOffsets = append(e.deferredOffsets, start)
}

// encodeDeferredID refers to no bytes that are still deferred. A reference past the last value announces a literal.
func (e *fieldEncoder) encodeDeferredID(start, derivedStart int) {
	id, index := e.text[start:start+fieldSizes[classOrderID]], e.findCandidate(start)
	isDerived := uint(index) < uint(len(e.values)) && int(e.values[index]) >= derivedStart && bytes.HasPrefix(e.text[e.values[index]:], id)
	if isDerived || e.repeats(e.values, index, start, len(id)) {
		e.addFarReference(index)
		return
	}
	e.streams[streamReferences] = binary.AppendVarint(e.streams[streamReferences], int64(len(e.values)-e.cursor))
	e.literals = append(e.literals, id...)
	e.addIndexedValue(classOrderID, start)
}

func (e *fieldEncoder) addFarReference(index int) {
	e.streams[streamReferences] = binary.AppendVarint(e.streams[streamReferences], int64(index-e.cursor))
	e.cursor = index
}

func (e *fieldEncoder) addIndexedValue(class fieldClass, start int) {
	index := len(e.values)
	e.addValue(class, start)
	for ; class < classKey && index < len(e.values); index++ {
		e.indexValue(uint32(index))
	}
}

// hashField reads bytes that a key prefix has, and that tell order IDs with one deadline apart.
func (e *fieldEncoder) hashField(offset, bitCount int) uint64 {
	return binary.LittleEndian.Uint64(e.text[offset+4:]) * 0x9e3779b97f4a7c15 >> (64 - bitCount)
}

func (e *fieldEncoder) indexValue(index uint32) {
	hash := e.hashField(int(e.values[index]), valueTableBits+8)
	e.valueTable[hash>>8] = index<<8 | uint32(uint8(hash))
}

// findCandidate returns the index of a value that may equal the field at start, or -1. More
// bits of the hash in the table save two cache misses for each field that is new.
func (e *fieldEncoder) findCandidate(start int) int {
	hash := e.hashField(start, valueTableBits+8)
	slot := e.valueTable[hash>>8]
	if uint8(slot) != uint8(hash) {
		return -1
	}
	return int(slot >> 8)
}

// repeats reports whether the field at start equals the earlier one at offsets[index].
func (e *fieldEncoder) repeats(offsets []uint32, index, start, size int) bool {
	if uint(index) >= uint(len(offsets)) {
		return false
	}
	offset := int(offsets[index])
	return offset+size <= start && e.text[offset+size-1] == e.text[start+size-1] && bytes.Equal(e.text[offset:offset+size], e.text[start:start+size])
}

func (e *fieldEncoder) encodeField(class fieldClass, start int) {
	e.recentClasses = (e.recentClasses<<classBits | uint16(class)) % uint16(len(e.expectedDistances))
	source, isNear := e.findNearSource(class, start)
	switch {
	case isNear:
	case class >= classKey:
		source = e.findKeySource(class, start)
	default:
		source = e.findValueSource(class, start)
	}
	e.addOperation(byte(class)<<classShift|byte(source), start, fieldSizes[class])
	if source == sourceLiteral {
		e.literals = append(e.literals, e.text[start:start+fieldSizes[class]]...)
	}
	if addsValue(class, source) {
		e.addIndexedValue(class, start)
	}
}

// findNearSource first tries the distance that last followed the same classes.
func (e *fieldEncoder) findNearSource(class fieldClass, start int) (source int, found bool) {
	if !e.hasReference {
		return 0, false
	}
	expected := &e.expectedDistances[e.recentClasses]
	distance := int(*expected)
	for next := -maxNearDistance; !e.repeats(e.values, e.cursor+distance, start, fieldSizes[class]); next++ {
		if next > maxNearDistance {
			e.hasReference = false
			return 0, false
		}
		distance = next
	}
	*expected = int8(distance)
	e.cursor += distance
	return sourceNear + distance, true
}

func (e *fieldEncoder) findValueSource(class fieldClass, start int) int {
	index := e.findCandidate(start)
	if !e.repeats(e.values, index, start, fieldSizes[class]) {
		return sourceLiteral
	}
	e.hasReference = true
	e.addFarReference(index)
	return sourceFar
}

func (e *fieldEncoder) findKeySource(class fieldClass, start int) int {
	slot := &e.keyTable[e.hashField(start, keyTableBits)]
	if e.repeats(e.keys, int(*slot), start, fieldSizes[class]) {
		e.streams[streamKeys] = codec.AppendCount(e.streams[streamKeys], int(*slot))
		return sourceFar
	}
	*slot = uint32(len(e.keys))
	e.keys = append(e.keys, uint32(start))
	return sourceLiteral
}

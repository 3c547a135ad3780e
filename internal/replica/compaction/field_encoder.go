package compaction

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A collision in a table only costs a repeated literal.
const (
	valueTableBits  = 16
	keyTableBits    = 15
	stringTableBits = 12
	// tagOffset locates four bytes that a key prefix has, and that tell order IDs with one deadline apart.
	tagOffset = 8
)

// fieldEncoder turns the fields of a text into operations. Fields must ascend and not overlap.
type fieldEncoder struct {
	// text has a capacity of paddingBytes more while it is encoded.
	text     []byte
	literals outputStream
	// encodedBytes is the length of the text that the operations produce.
	encodedBytes int
	// tags has the tag of each of values, so that a search rarely reads the text of another field.
	tags []uint32
	// hasReference reports that the cursor is at a field that the current record repeats.
	hasReference bool
	frameState
	streams [streamCount]outputStream
	// The tables map a hash to the latest index in values, keys and strings.
	valueTable  [1 << valueTableBits]uint32
	keyTable    [1 << keyTableBits]uint32
	stringTable [1 << stringTableBits]uint32
}

func (e *fieldEncoder) reset() {
	e.frameState.reset()
	for index := range e.streams {
		e.streams[index] = e.streams[index][:0]
	}
	e.text, e.literals, e.tags, e.encodedBytes = e.text[:0], e.literals[:0], e.tags[:0], 0
	clear(e.valueTable[:])
	clear(e.keyTable[:])
	clear(e.stringTable[:])
}

// setText takes text with more bytes appended.
func (e *fieldEncoder) setText(text []byte) { e.text = slices.Grow(text, paddingBytes) }

// addOperation adds the plain text before start, and operation, which produces size bytes from source.
func (e *fieldEncoder) addOperation(operation, source byte, start, size int) {
	if start-e.encodedBytes > shortBytes {
		e.encodeBytes(operationText, &e.streams[streamText], e.encodedBytes, start)
	}
	previous := e.getContext(e.recentOperations)
	e.recentOperations = e.addToContext(operation)
	context, plain, plainBytes := e.getContext(e.recentOperations), getShort(e.text, e.encodedBytes), start-e.encodedBytes
	e.encodedBytes = start + size
	operation |= source
	if plainBytes != int(context.plainBytes) || plainBytes > wordBytes || loadWord(plain, plainBytes) != context.plainWord {
		operation |= changedPlainFlag
		e.addChangedPlain(context, plain, plainBytes)
	}
	e.streams[streamOperations].addByte(operation ^ previous.nextOperation)
	previous.nextOperation = operation
}

func (e *fieldEncoder) addChangedPlain(context *operationContext, plain *[shortBytes]byte, size int) {
	stream, word := &e.streams[e.getPlainStream(context)], loadWord(plain, size)
	header, changedBytes := resizedPlainBase+size, size
	if size == int(context.plainBytes) && size <= wordBytes {
		changedBytes = (bits.Len64(word^context.plainWord) + 7) / 8
		header = changedBytes
	}
	context.plainWord, context.plainBytes = word, uint8(size)
	stream.addByte(byte(header))
	stream.addShort(plain, changedBytes)
}

// encodeBytes adds an operation that takes the text from start to end from stream.
func (e *fieldEncoder) encodeBytes(operation byte, stream *outputStream, start, end int) {
	e.addOperation(operation, 0, start, end-start)
	e.streams[streamSizes].addUnsigned(end - start)
	*stream = append(*stream, e.text[start:end]...)
}

func (e *fieldEncoder) encodeSignature(start int) {
	e.addOperation(operationSignature, 0, start, signatureBytes)
	e.literals = append(e.literals, e.text[start:start+signatureBytes]...)
}

// encodeString takes bytes of any size that have few distinct values.
func (e *fieldEncoder) encodeString(start, end int) {
	field := e.text[start:end]
	slot := &e.stringTable[xxhash.Sum64(field)>>(64-stringTableBits)]
	if int(*slot) < len(e.strings) && bytes.Equal(e.text[e.strings[*slot].start:e.strings[*slot].end], field) {
		e.addOperation(operationString, 0, start, len(field))
		e.streams[streamStrings].addUnsigned(int(*slot))
		return
	}
	*slot = uint32(len(e.strings))
	e.strings = append(e.strings, textRange{uint32(start), uint32(end)})
	e.encodeBytes(operationNewString, &e.streams[streamText], start, end)
}

func (e *fieldEncoder) encodeTime(operation byte, start int) {
	time, lastTime := binary.BigEndian.Uint64(e.text[start:]), &e.lastTimes[operation-operationDeadline]
	e.streams[streamTimes].addSigned(int64(time - *lastTime))
	*lastTime = time
	if operation == operationDeadline {
		e.deadlineOffset = start
	}
	e.addOperation(operation, 0, start, wordBytes)
}

func (e *fieldEncoder) encodeTransfer(operation byte, end int) {
	e.addOperation(operation, 0, end, 0)
	e.addTransfer(operation, end)
	e.tags = append(e.tags, 0, 0)
}

// encodeOrderIDs appends the IDs of the latest transfers to the text, for later fields to refer to.
func (e *fieldEncoder) encodeOrderIDs(hasher *orderHasher) {
	start, transfers := len(e.text), e.transfers[e.hashedCount:]
	e.setText(hasher.appendOrderIDs(e.text, transfers))
	e.addOperation(operationOrderIDs, 0, start, len(e.text)-start)
	e.bindOrderIDs(len(e.text))
	for _, transfer := range transfers {
		e.indexValue(int(transfer.valueIndex), orderIDBytes)
		e.indexValue(int(transfer.valueIndex)+1, idBytes)
	}
	for _, offset := range e.deferredOffsets {
		e.encodeDeferredID(offset)
	}
	e.deferredOffsets = e.deferredOffsets[:0]
}

// encodeRepliedID defers an order ID that is not among the values yet.
func (e *fieldEncoder) encodeRepliedID(start int) {
	source := e.findValueSource(start, orderIDBytes, start)
	if source == sourceFar {
		e.addOperation(byte(classOrderID)<<classShift, sourceFar, start, orderIDBytes)
		return
	}
	e.addOperation(operationDeferred, 0, start, orderIDBytes)
	e.deferredOffsets = append(e.deferredOffsets, start)
}

// encodeDeferredID announces a literal by a reference past the last value. Bytes that are still deferred are in no value.
func (e *fieldEncoder) encodeDeferredID(start int) {
	source := e.findValueSource(start, orderIDBytes, len(e.text))
	if source == sourceFar {
		return
	}
	e.streams[streamReferences].addSigned(int64(len(e.values) - e.cursor))
	e.literals.addShort(getShort(e.text, start), orderIDBytes)
	e.addTaggedValue(classOrderID, start)
}

// loadTag gives IDs other tags than longer fields, so that no reference reads past its value into deferred bytes.
func (e *fieldEncoder) loadTag(offset, size int) uint32 {
	return binary.LittleEndian.Uint32(getShort(e.text, offset)[tagOffset:])&^uint32(idBytes) | uint32(size&idBytes)
}

func hashTag(tag uint32, bitCount int) uint32 { return tag * 0x9e3779b1 >> (32 - bitCount) }

func (e *fieldEncoder) indexValue(index, size int) {
	e.tags[index] = e.loadTag(int(e.values[index]), size)
	e.valueTable[hashTag(e.tags[index], valueTableBits)] = uint32(index)
}

func (e *fieldEncoder) addTaggedValue(class fieldClass, start int) {
	tag := e.loadTag(start, fieldSizes[class])
	if class < classKey {
		e.valueTable[hashTag(tag, valueTableBits)] = uint32(len(e.values))
	}
	e.addValue(class, start)
	e.tags = append(e.tags, tag)
	if class == classOrderID {
		e.tags = append(e.tags, e.loadTag(start+originOffset, idBytes))
	}
}

// repeatsField reports whether the field at start equals the one at offset, which must end by limit.
func (e *fieldEncoder) repeatsField(offset, start, size, limit int) bool {
	first, second := getShort(e.text, offset), getShort(e.text, start)
	switch {
	case offset+size > limit:
		return false
	case size == 12:
		return [12]byte(first[:]) == [12]byte(second[:])
	default:
		return [16]byte(first[:]) == [16]byte(second[:]) && (size == 16 || [16]byte(first[16:]) == [16]byte(second[16:]))
	}
}

// findValueSource adds a reference to a value that ends by limit and equals the field at start, if it finds one.
func (e *fieldEncoder) findValueSource(start, size, limit int) (source int) {
	tag := e.loadTag(start, size)
	index := int(e.valueTable[hashTag(tag, valueTableBits)])
	if index >= len(e.tags) || e.tags[index] != tag || !e.repeatsField(int(e.values[index]), start, size, limit) {
		return sourceLiteral
	}
	e.streams[streamReferences].addSigned(int64(index - e.cursor))
	e.cursor, e.hasReference = index, true
	return sourceFar
}

func (e *fieldEncoder) encodeField(class fieldClass, start, size int) {
	source := sourceLiteral
	if e.hasReference {
		source = e.findNearSource(class, start, size)
	}
	switch {
	case source != sourceLiteral:
	case class >= classKey:
		source = e.findKeySource(class, start, size)
	default:
		source = e.findValueSource(start, size, start)
	}
	e.addOperation(byte(class)<<classShift, byte(source), start, size)
	if source == sourceLiteral {
		e.literals.addShort(getShort(e.text, start), size)
	}
	if addsValue(class, source) {
		e.addTaggedValue(class, start)
	}
}

// findNearSource first tries the distance that the context last had. It returns sourceLiteral if none matches.
func (e *fieldEncoder) findNearSource(class fieldClass, start, size int) (source int) {
	context, tag := e.getContext(e.addToContext(byte(class)<<classShift)), e.loadTag(start, size)
	index := e.cursor + int(context.nearDistance)
	if uint(index) >= uint(len(e.tags)) || e.tags[index] != tag {
		first := max(e.cursor-maxNearDistance, 0)
		distance := slices.Index(e.tags[first:min(e.cursor+maxNearDistance+1, len(e.tags))], tag)
		index, e.hasReference = first+distance, distance >= 0
	}
	if !e.hasReference || !e.repeatsField(int(e.values[index]), start, size, start) {
		return sourceLiteral
	}
	context.nearDistance, e.cursor = int8(index-e.cursor), index
	return sourceNear + int(context.nearDistance)
}

func (e *fieldEncoder) findKeySource(class fieldClass, start, size int) (source int) {
	slot := &e.keyTable[hashTag(e.loadTag(start, size), keyTableBits)]
	if int(*slot) < len(e.keys) && e.repeatsField(int(e.keys[*slot]), start, size, start) {
		e.streams[streamKeys].addUnsigned(int(*slot))
		return sourceFar
	}
	if class == classKey {
		*slot = uint32(len(e.keys))
		e.keys = append(e.keys, uint32(start))
	}
	return sourceLiteral
}

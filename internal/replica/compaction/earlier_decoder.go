package compaction

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

var errInvalidOperation = errors.New("an operation is unknown, or refers to a field that does not exist")

// fieldDecoder executes the operations of a frame of earlierFrameCodec.
type fieldDecoder struct {
	// text has the size that the frame states, and a capacity of paddingBytes more.
	text []byte
	// decodedBytes is the length of the text that the operations have produced.
	decodedBytes int
	literals     inputStream
	isInvalid    bool
	frameState
	streams [streamCount]inputStream
	hasher  *orderHasher
}

// decodeText sets text, which has textBytes bytes in a valid frame.
func (d *fieldDecoder) decodeText(textBytes int) error {
	d.reset()
	d.text, d.decodedBytes, d.isInvalid = slices.Grow(d.text[:0], textBytes+paddingBytes)[:textBytes], 0, false
	operations, context := &d.streams[streamOperations], d.getContext(0)
	for _, operation := range operations.readBytes(uint64(len(operations.data))) {
		if d.decodedBytes > textBytes {
			break
		}
		operation ^= context.nextOperation
		context.nextOperation = operation
		context = d.executeOperation(operation)
	}
	return d.checkCompletion()
}

func (d *fieldDecoder) checkCompletion() error {
	if d.isInvalid {
		return errInvalidOperation
	}
	if d.decodedBytes != len(d.text) {
		return fmt.Errorf("the operations produce %d bytes, expected %d", d.decodedBytes, len(d.text))
	}
	for index, stream := range append(d.streams[:], d.literals) {
		if stream.offset != len(stream.data) {
			return fmt.Errorf("the operations read %d bytes of stream %d, expected %d", stream.offset, index, len(stream.data))
		}
	}
	return nil
}

func (d *fieldDecoder) addShort(source *[shortBytes]byte, size int) {
	copyShort(getShort(d.text, d.decodedBytes), source)
	d.decodedBytes += size
}

func (d *fieldDecoder) addBytes(source []byte) {
	copy(d.text[min(d.decodedBytes, len(d.text)):], source)
	d.decodedBytes += len(source)
}

// executeOperation returns the context of operation.
func (d *fieldDecoder) executeOperation(operation byte) *operationContext {
	class, source := fieldClass(operation>>classShift), operation&sourceMask
	contextOperation := byte(class) << classShift
	if class == classNone {
		contextOperation = source
	}
	d.recentOperations = d.addToContext(contextOperation)
	context := d.getContext(d.recentOperations)
	if operation&changedPlainFlag != 0 {
		d.readChangedPlain(context)
	}
	binary.LittleEndian.PutUint64(getShort(d.text, d.decodedBytes)[:], context.plainWord)
	d.decodedBytes += int(context.plainBytes)
	if class == classNone {
		d.executeWholeOperation(source)
	} else {
		d.decodeField(class, int(source))
	}
	return context
}

// readChangedPlain updates context, and writes the plain text that follows its plainWord.
func (d *fieldDecoder) readChangedPlain(context *operationContext) {
	stream := &d.streams[d.getPlainStream(context)]
	size := int(stream.readShort(1)[0])
	if size < resizedPlainBase {
		context.plainWord = context.plainWord&^(1<<uint(8*size)-1) | loadWord(stream.readShort(size), size)
		return
	}
	size = min(size-resizedPlainBase, shortBytes)
	plain := stream.readShort(size)
	context.plainWord, context.plainBytes = loadWord(plain, size), uint8(size)
	copyShort(getShort(d.text, d.decodedBytes), plain)
}

func (d *fieldDecoder) executeWholeOperation(operation byte) {
	start := d.decodedBytes
	switch operation {
	case operationText, operationNewString:
		d.addBytes(d.streams[streamText].readBytes(d.streams[streamSizes].readUnsigned()))
		if operation == operationNewString {
			d.strings = append(d.strings, textRange{uint32(start), uint32(d.decodedBytes)})
		}
	case operationOpaque:
		d.addBytes(d.literals.readBytes(d.streams[streamSizes].readUnsigned()))
	case operationSignature:
		d.addShort(d.literals.readShort(shortBytes), shortBytes)
		d.addShort(d.literals.readShort(shortBytes), shortBytes)
	case operationString:
		d.decodeString(d.streams[streamStrings].readUnsigned())
	case operationRequest, operationExport:
		d.addTransfer(operation, start)
	case operationOrderIDs:
		d.decodeOrderIDs()
	case operationDeferred:
		d.deferredOffsets = append(d.deferredOffsets, start)
		d.decodedBytes += orderIDBytes
	case operationDeadline, operationTime:
		d.decodeTime(operation)
	default:
		d.isInvalid = true
	}
}

func (d *fieldDecoder) decodeString(index uint64) {
	if index >= uint64(len(d.strings)) {
		d.isInvalid = true
		return
	}
	d.addBytes(d.text[d.strings[index].start:d.strings[index].end])
}

func (d *fieldDecoder) decodeTime(operation byte) {
	lastTime := &d.lastTimes[operation-operationDeadline]
	*lastTime += uint64(d.streams[streamTimes].readSigned())
	if operation == operationDeadline {
		d.deadlineOffset = d.decodedBytes
	}
	binary.BigEndian.PutUint64(getShort(d.text, d.decodedBytes)[:], *lastTime)
	d.decodedBytes += wordBytes
}

func (d *fieldDecoder) decodeField(class fieldClass, source int) {
	start, size := d.decodedBytes, fieldSizes[class]
	var field *[shortBytes]byte
	switch {
	case source > sourceFar:
		d.cursor += source - sourceNear
		field = d.getField(d.values, d.cursor)
	case source == sourceLiteral:
		field = d.literals.readShort(size)
		if class == classKey {
			d.keys = append(d.keys, uint32(start))
		}
	case class >= classKey:
		field = d.getField(d.keys, int(d.streams[streamKeys].readUnsigned()))
	default:
		d.cursor += int(d.streams[streamReferences].readSigned())
		field = d.getField(d.values, d.cursor)
	}
	d.addShort(field, size)
	if addsValue(class, source) {
		d.addValue(class, start)
	}
}

// decodeOrderIDs also fills in the deferred IDs.
func (d *fieldDecoder) decodeOrderIDs() {
	if d.decodedBytes < networkBytes || d.decodedBytes > len(d.text) {
		d.isInvalid = true
		return
	}
	d.decodedBytes = len(d.hasher.appendEarlierOrderIDs(d.text[:d.decodedBytes], d.transfers[d.hashedCount:]))
	if d.decodedBytes > len(d.text) {
		return
	}
	d.bindOrderIDs(d.decodedBytes)
	for _, start := range d.deferredOffsets {
		index := d.cursor + int(d.streams[streamReferences].readSigned())
		if index == len(d.values) {
			copyShort(getShort(d.text, start), d.literals.readShort(orderIDBytes))
			d.addValue(classOrderID, start)
		} else {
			d.cursor = index
			copyShort(getShort(d.text, start), d.getField(d.values, index))
		}
	}
	d.deferredOffsets = d.deferredOffsets[:0]
}

func (d *fieldDecoder) getField(offsets []uint32, index int) *[shortBytes]byte {
	if uint(index) >= uint(len(offsets)) {
		d.isInvalid = true
		return getShort(d.text, 0)
	}
	return getShort(d.text, int(offsets[index]))
}

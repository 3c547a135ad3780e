package compaction

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// fieldDecoder executes the operations of a frame.
type fieldDecoder struct {
	frameState
	streams  [streamCount]codec.Reader
	literals codec.Reader
	// appendOrderIDs implements operationOrderIDs.
	appendOrderIDs func(text []byte, transfers []transferRecord) []byte
}

// decodeText sets text, which has textBytes bytes in a valid frame.
func (d *fieldDecoder) decodeText(textBytes int) error {
	d.reset()
	d.text = slices.Grow(d.text, textBytes)
	operations := &d.streams[streamOperations]
	for _, operation := range operations.ReadFixed(operations.Len()) {
		plainStream := &d.streams[d.selectPlainStream(operation)]
		plainBytes := int(plainStream.ReadUvarint())
		if plainBytes != 0 {
			d.text = append(d.text, plainStream.ReadFixed(plainBytes)...)
		}
		class := fieldClass(operation >> classShift)
		if class == classNone {
			d.executeOperation(operation, plainStream, textBytes)
		} else {
			d.decodeField(class, int(operation&sourceMask))
		}
	}
	err := d.literals.Finish()
	for index := range d.streams {
		err = errors.Join(err, d.streams[index].Finish())
	}
	return err
}

// readSigned reverses binary.AppendVarint.
func readSigned(reader *codec.Reader) int64 {
	encoded := reader.ReadUvarint()
	return int64(encoded>>1) ^ -int64(encoded&1)
}

func (d *fieldDecoder) executeOperation(operation byte, sizes *codec.Reader, textBytes int) {
	switch operation {
	case operationEnd:
	case operationOpaque:
		d.text = append(d.text, d.literals.ReadFixed(int(sizes.ReadUvarint()))...)
	case operationZeros:
		d.text = append(d.text, make([]byte, sizes.ReadBounded("size", uint64(max(textBytes-len(d.text), 0))))...)
	case operationRequest, operationExport:
		d.addTransfer(operation, len(d.text)-int(sizes.ReadBounded("size", uint64(len(d.text)))), len(d.text))
	case operationOrderIDs:
		if len(d.text) < networkBytes {
			d.literals.Failf("the text has %d bytes, expected a network ID", len(d.text))
			return
		}
		d.text = d.appendOrderIDs(d.text, d.transfers[d.hashedCount:])
		d.bindOrderIDs()
		d.fillDeferredIDs()
	case operationDeferred:
		d.deferredOffsets = append(d.deferredOffsets, len(d.text))
		d.text = append(d.text, make([]byte, fieldSizes[classOrderID])...)
	case operationDeadline, operationTime:
		lastTime := &d.lastTimes[operation-operationDeadline]
		*lastTime += uint64(readSigned(&d.streams[streamTimes]))
		d.text = binary.BigEndian.AppendUint64(d.text, *lastTime)
	default:
		d.literals.Failf("operation is %d, expected at most %d", operation, operationTime)
	}
}

func (d *fieldDecoder) decodeField(class fieldClass, source int) {
	start, size := len(d.text), fieldSizes[class]
	switch {
	case source > sourceFar:
		d.cursor += source - sourceNear
		d.text = append(d.text, d.getField(d.values, d.cursor, size)...)
	case source == sourceLiteral:
		d.text = append(d.text, d.literals.ReadFixed(size)...)
		if class >= classKey {
			d.keys = append(d.keys, uint32(start))
		}
	case class >= classKey:
		d.text = append(d.text, d.getField(d.keys, int(d.streams[streamKeys].ReadUvarint()), size)...)
	default:
		d.cursor += int(readSigned(&d.streams[streamReferences]))
		d.text = append(d.text, d.getField(d.values, d.cursor, size)...)
	}
	if addsValue(class, source) {
		d.addValue(class, start)
	}
}

func (d *fieldDecoder) fillDeferredIDs() {
	size := fieldSizes[classOrderID]
	for _, start := range d.deferredOffsets {
		index := d.cursor + int(readSigned(&d.streams[streamReferences]))
		if index == len(d.values) {
			copy(d.text[start:], d.literals.ReadFixed(size))
			d.addValue(classOrderID, start)
		} else {
			d.cursor = index
			copy(d.text[start:], d.getField(d.values, d.cursor, size))
		}
	}
	d.deferredOffsets = d.deferredOffsets[:0]
}

func (d *fieldDecoder) getField(offsets []uint32, index, size int) []byte {
	if uint(index) >= uint(len(offsets)) || int(offsets[index])+size > len(d.text) {
		d.literals.Failf("field %d of %d does not have %d bytes", index, len(offsets), size)
		return nil
	}
	return d.text[offsets[index]:][:size]
}

package compaction

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// A collision in a table only costs a repeated literal.
const (
	orderTableBits  = 16
	keyTableBits    = 15
	stringTableBits = 13
)

// recordEncoder turns the text of one entry after another into codes and columns. Its records must ascend and not overlap.
type recordEncoder struct {
	// text has a capacity of paddingBytes more.
	text []byte
	// encodedBytes is the length of the text that the codes produce.
	encodedBytes int
	literals     outputStream
	columns      [columnCount]outputStream
	recordState
	// The tables map a hash to the low bits of the latest index in orders, keys and strings. Every hit is
	// compared, and a slot of an earlier frame has no match in this one, so they are never cleared.
	orderTable  [1 << orderTableBits]uint16
	keyTable    [1 << keyTableBits]uint16
	stringTable [1 << stringTableBits]uint16
}

func (e *recordEncoder) reset() {
	e.recordState.reset()
	e.literals = e.literals[:0]
	for index := range e.columns {
		e.columns[index] = e.columns[index][:0]
	}
}

// expandIndex returns the highest index below count that has the low bits of slot, or else 0.
func expandIndex(slot uint16, count int) int {
	return max(count-1-int(uint16(count-1)-slot), 0)
}

// hashField reads bytes that a key prefix has, and that tell order IDs with one deadline apart.
func hashField(field *[shortBytes]byte, bitCount int) uint64 {
	return binary.LittleEndian.Uint64(field[keyPrefixBytes-wordBytes:]) * 0x9e3779b97f4a7c15 >> (64 - bitCount)
}

// addCode adds the text before start as bytes, and then code, which produces the text up to end.
func (e *recordEncoder) addCode(code byte, start, end int) {
	if start > e.encodedBytes {
		e.columns[columnCodes].addByte(codeBytes)
		e.addBytes(columnFraming, e.encodedBytes, start)
	}
	e.columns[columnCodes].addByte(code)
	e.encodedBytes = end
}

func (e *recordEncoder) addBytes(column, start, end int) {
	output, size := &e.columns[column], end-start
	output.addUnsigned(size)
	switch {
	case size <= shortBytes:
		output.addShort(getShort(e.text, start), size)
	case size <= maxColumnBytes:
		*output = append(*output, e.text[start:end]...)
	default:
		e.columns[columnText] = append(codec.Reserve(e.columns[columnText], size), e.text[start:end]...)
	}
}

func (e *recordEncoder) addLiteral(start, size int) {
	e.literals.addShort(getShort(e.text, start), size)
}

func (e *recordEncoder) encodeString(column, start, end int) (index uint32) {
	value := e.text[start:end]
	index = e.lastStrings[column]
	if bytes.Equal(e.getString(index), value) {
		e.columns[column].addByte(repeatedString)
		return index
	}
	slot := &e.stringTable[xxhash.Sum64(value)>>(64-stringTableBits)]
	index = uint32(expandIndex(*slot, len(e.strings)))
	if bytes.Equal(e.getString(index), value) {
		e.columns[column].addUnsigned(firstStringIndex + int(index))
	} else {
		index = e.addString(value)
		*slot = uint16(index)
		e.columns[column].addByte(newString)
		e.columns[columnSizes].addUnsigned(len(value))
		e.columns[columnText] = append(e.columns[columnText], value...)
	}
	e.lastStrings[column] = index
	return index
}

// encodeKey takes a whole key or its first keyPrefixBytes.
func (e *recordEncoder) encodeKey(start, size int) (index uint32) {
	key := getShort(e.text, start)
	slot := &e.keyTable[hashField(key, keyTableBits)]
	if found := expandIndex(*slot, len(e.keys)); areKeysEqual(&e.keys[found], key, size) {
		e.columns[columnKeys].addUnsigned(found + 1)
		return uint32(found)
	}
	*slot = uint16(len(e.keys))
	e.keys = append(e.keys, *key)
	clear(e.keys[len(e.keys)-1][size:])
	e.columns[columnKeys].addByte(newKey)
	e.addLiteral(start, size)
	return uint32(len(e.keys) - 1)
}

func areKeysEqual(first, second *[shortBytes]byte, size int) bool {
	if size == keyPrefixBytes {
		return [keyPrefixBytes]byte(first[:]) == [keyPrefixBytes]byte(second[:])
	}
	return [16]byte(first[:]) == [16]byte(second[:]) && [16]byte(first[16:]) == [16]byte(second[16:])
}

func (e *recordEncoder) encodeTime(start int, last *uint64) {
	time := binary.BigEndian.Uint64(e.text[start:])
	e.columns[columnTimes].addSigned(int64(time - *last))
	*last = time
}

func (e *recordEncoder) encodeSource(source byte) {
	e.columns[columnSources].addByte(source ^ e.lastSource)
	e.lastSource = source
}

// findOrder returns the index of the order whose ID is at start, or math.MaxInt.
func (e *recordEncoder) findOrder(start int) int {
	id := getShort(e.text, start)
	if index := expandIndex(e.orderTable[hashField(id, orderTableBits)], len(e.orders)); areKeysEqual(&e.orders[index].id, id, orderIDBytes) {
		return index
	}
	return math.MaxInt
}

func (e *recordEncoder) indexOrder(index int) {
	e.orderTable[hashField(&e.orders[index].id, orderTableBits)] = uint16(index)
}

// encodeLink takes the kind at start, the order ID after it, and the result of findOrder.
func (e *recordEncoder) encodeLink(start, index int, isEvent bool) int {
	kind := e.text[start]
	e.columns[columnKinds].addByte(kind)
	if last := e.getLastLink(kind, isEvent); index < len(e.orders) {
		distance := index - *last
		e.columns[columnLinks].addUnsigned(1 + (distance<<1 ^ distance>>63))
		*last = index
		return index
	}
	e.columns[columnLinks].addByte(newOrder)
	e.addLiteral(start+1, orderIDBytes)
	e.addOrder().id = *getShort(e.text, start+1)
	e.indexOrder(len(e.orders) - 1)
	return len(e.orders) - 1
}

// finishBlock follows the block's last record. The replies wait for it, because their orders may be in the same block.
func (e *recordEncoder) finishBlock(hasher *orderHasher, network []byte, end int) {
	e.addCode(codeOrderIDs, end, end)
	hasher.deriveOrderIDs(network, e.text, &e.recordState)
	for _, transfer := range e.transfers {
		e.indexOrder(int(transfer.orderIndex))
	}
	for _, offset := range e.replyOffsets {
		e.encodeLink(int(offset), e.findOrder(int(offset)+1), false)
	}
}

package compaction

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
)

// recordDecoder executes the codes of a frame.
type recordDecoder struct {
	// text has the size that the codes must produce, and a capacity of paddingBytes more.
	text         []byte
	decodedBytes int
	literals     inputStream
	columns      [columnCount]inputStream
	recordState
	yielder
	// deriveOrderIDs sets the IDs of the orders of transfers.
	deriveOrderIDs func()
}

func (d *recordDecoder) reset() {
	d.recordState.reset()
	d.literals.offset = 0
	for index := range d.columns {
		d.columns[index].offset = 0
	}
}

// decodeText executes the unread codes, which must fill text and use up all columns.
func (d *recordDecoder) decodeText() (err error) {
	// The bounds checks of the language are the only ones on each index and size.
	defer func() {
		if cause := recover(); cause != nil {
			failure, isRuntimeError := cause.(runtime.Error)
			if !isRuntimeError {
				panic(cause)
			}
			err = fmt.Errorf("a code refers to a field that does not exist: %w", failure)
		}
	}()
	d.decodedBytes = 0
	codes := &d.columns[columnCodes]
	for _, code := range codes.readBytes(uint64(len(codes.data) - codes.offset)) {
		d.addRecords(1)
		switch {
		case code&codeMask < codeRequest:
			d.decodePiece(code)
		case code&codeMask <= codeRegistered:
			d.decodeRecord(code)
		default:
			return fmt.Errorf("code %#x is unknown", code)
		}
	}
	return d.checkCompletion()
}

func (d *recordDecoder) checkCompletion() error {
	if d.decodedBytes != len(d.text) {
		return fmt.Errorf("the codes produce %d bytes, expected %d", d.decodedBytes, len(d.text))
	}
	if d.literals.offset != len(d.literals.data) || len(d.replyOffsets) > 0 {
		return errors.New("the codes leave literals or replies")
	}
	for index := range d.columns {
		if column := &d.columns[index]; column.offset != len(column.data) {
			return fmt.Errorf("the codes read %d bytes of column %d, expected %d", column.offset, index, len(column.data))
		}
	}
	return nil
}

func (d *recordDecoder) addByte(value byte) {
	d.text[d.decodedBytes] = value
	d.decodedBytes++
}

func (d *recordDecoder) addShort(source *[shortBytes]byte, size int) {
	copyShort(getShort(d.text, d.decodedBytes), source)
	d.decodedBytes += size
}

func (d *recordDecoder) addID(id *[idBytes]byte) {
	*(*[idBytes]byte)(d.text[d.decodedBytes:]) = *id
	d.decodedBytes += idBytes
}

func (d *recordDecoder) addSlice(source []byte) {
	d.decodedBytes += copy(d.text[d.decodedBytes:][:len(source)], source)
}

func (d *recordDecoder) decodeLiteral(size int) { d.addShort(d.literals.readShort(size), size) }

func (d *recordDecoder) decodeBytes(column int) {
	input := &d.columns[column]
	switch size := input.readUnsigned(); {
	case size <= shortBytes:
		d.addShort(input.readShort(int(size)), int(size))
	case size <= maxColumnBytes:
		d.addSlice(input.readBytes(size))
	default:
		d.addSlice(d.columns[columnText].readBytes(size))
	}
}

func (d *recordDecoder) readString(column int) (index uint32) {
	switch value := d.columns[column].readUnsigned(); value {
	case repeatedString:
	case newString:
		d.lastStrings[column] = d.addString(d.columns[columnText].readBytes(d.columns[columnSizes].readUnsigned()))
	default:
		d.lastStrings[column] = uint32(value - firstStringIndex)
	}
	return d.lastStrings[column]
}

func (d *recordDecoder) decodeString(column int) (index uint32) {
	index = d.readString(column)
	d.addSlice(d.getString(index))
	return index
}

func (d *recordDecoder) readKey(size int) (index uint32) {
	if value := d.columns[columnKeys].readUnsigned(); value != newKey {
		return uint32(value - 1)
	}
	d.keys = append(d.keys, *d.literals.readShort(size))
	clear(d.keys[len(d.keys)-1][size:])
	return uint32(len(d.keys) - 1)
}

func (d *recordDecoder) decodeKey() (index uint32) {
	index = d.readKey(keyBytes)
	d.addShort(&d.keys[index], keyBytes)
	return index
}

func (d *recordDecoder) decodeTime(last *uint64) {
	*last += uint64(d.columns[columnTimes].readSigned())
	binary.BigEndian.PutUint64(d.text[d.decodedBytes:], *last)
	d.decodedBytes += wordBytes
}

func (d *recordDecoder) readSource() byte {
	d.lastSource ^= d.columns[columnSources].readByte()
	return d.lastSource
}

// readLink returns the kind of a record and the index of its order.
func (d *recordDecoder) readLink(isEvent bool) (kind byte, index int) {
	kind = d.columns[columnKinds].readByte()
	value := d.columns[columnLinks].readUnsigned()
	if value == newOrder {
		d.addOrder().id = *d.literals.readShort(orderIDBytes)
		return kind, len(d.orders) - 1
	}
	last := d.getLastLink(kind, isEvent)
	*last += int((value-1)>>1) ^ -int((value-1)&1)
	return kind, *last
}

func (d *recordDecoder) decodePiece(code byte) {
	switch code & codeMask {
	case codeBytes:
		d.decodeBytes(columnFraming)
	case codeOpaque:
		d.addSlice(d.literals.readBytes(d.columns[columnSizes].readUnsigned()))
	case codeString:
		d.decodeString(columnProofs)
	case codeTime:
		d.decodeTime(&d.lastTime)
	default:
		d.deriveOrderIDs()
		for _, offset := range d.replyOffsets {
			kind, index := d.readLink(false)
			d.text[offset] = kind
			copyShort(getShort(d.text, int(offset)+1), &d.orders[index].id)
		}
		d.transfers, d.replyOffsets = d.transfers[:0], d.replyOffsets[:0]
	}
}

func (d *recordDecoder) decodeRecord(code byte) {
	prefixStart := d.decodedBytes
	start := prefixStart + 1 + int(code&flagLongRecord)/flagLongRecord
	d.decodedBytes = start
	switch code & codeMask {
	case codeRequest, codeExport:
		d.decodeTransfer(code)
	case codeReply:
		d.replyOffsets, d.decodedBytes = append(d.replyOffsets, uint32(start)), start+1+orderIDBytes
	case codeEndorsed:
		d.decodeReceiptVersion(&d.orders[d.eventLink], 0)
	default:
		d.decodeEvent(code)
	}
	if size := d.decodedBytes - start; code&flagLongRecord == 0 {
		d.text[prefixStart] = byte(size)
	} else {
		d.text[prefixStart], d.text[prefixStart+1] = byte(size)|0x80, byte(size>>7)
	}
}

func (d *recordDecoder) decodeTransfer(code byte) {
	d.addByte(d.columns[columnKinds].readByte())
	start, hasState := d.decodedBytes, code&codeMask == codeExport
	d.decodeTime(&d.lastDeadline)
	d.decodeString(columnHeaders)
	namesIssuers := d.text[start+modeOffset]&issuersFlag != 0
	if namesIssuers {
		d.decodedBytes++
	}
	headerEnd := d.decodedBytes
	d.decodeString(columnItems)
	order := d.addOrder()
	order.newOwner = d.decodeKey()
	inputStart := d.decodedBytes
	d.decodedBytes++
	order.receiptID = [idBytes]byte(d.literals.readShort(idBytes)[:])
	d.addID(&order.receiptID)
	if namesIssuers {
		d.text[headerEnd-1] = routingKeyFlag | order.receiptID[0]
	}
	if hasState {
		d.text[inputStart] = 1
		d.decodeBytes(columnVersions)
		order.state, order.owner = d.decodeString(columnStates), d.decodeKey()
		d.addByte(d.readSource())
		d.decodeLiteral(idBytes)
	} else {
		d.text[inputStart] = d.readSource()
		d.decodeLiteral(hashBytes)
		order.owner = d.decodeKey()
	}
	d.transfers = append(d.transfers, locatedTransfer{uint32(start), uint32(headerEnd), uint32(inputStart), uint32(d.decodedBytes), uint32(len(d.orders) - 1), hasState})
	if hasState {
		d.addByte(0)
	}
	if code&flagSigned != 0 {
		d.addByte(1)
		d.decodeLiteral(shortBytes)
		d.decodeLiteral(shortBytes)
	}
	d.decodeBytes(columnOrderSuffixes)
}

func (d *recordDecoder) decodeReceiptVersion(order *linkedOrder, code byte) {
	d.decodeBytes(columnEventPrefixes)
	if code&flagNewReceipt != 0 {
		order.receiptID = [idBytes]byte(d.literals.readShort(idBytes)[:])
	}
	d.addID(&order.receiptID)
	d.decodeBytes(columnVersions)
}

func (d *recordDecoder) decodeEvent(code byte) {
	var kind byte
	kind, d.eventLink = d.readLink(true)
	order := &d.orders[d.eventLink]
	d.addByte(kind)
	d.addShort(&order.id, orderIDBytes)
	switch code & codeMask {
	case codeEvent:
		d.decodeBytes(columnFraming)
	case codeVersion:
		d.decodeReceiptVersion(order, code)
	case codeRegistered:
		d.decodeString(columnIssuers)
		d.decodeLiteral(hashBytes)
	default:
		d.decodeSettled(order, code)
	}
}

func (d *recordDecoder) decodeSettled(order *linkedOrder, code byte) {
	d.decodeReceiptVersion(order, code)
	if code&flagNewState != 0 {
		order.state = d.readString(columnStates)
		order.newOwner, order.owner = d.readKey(keyBytes), d.readKey(keyPrefixBytes)
	}
	d.addSlice(d.getString(order.state))
	d.addShort(&d.keys[order.newOwner], keyBytes)
	d.addByte(d.readSource())
	d.addID((*[idBytes]byte)(order.id[originOffset:]))
	d.decodeBytes(columnLabels)
	d.addID(&order.receiptID)
	d.decodeBytes(columnVersions)
	d.addShort(&d.keys[order.owner], keyPrefixBytes)
	d.decodeString(columnInputSuffixes)
}

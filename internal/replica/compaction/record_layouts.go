package compaction

import (
	"bytes"

	"github.com/tevora-clearing/tessera/receipt"
)

// The markers of terms in the encodings of package receipt.
const (
	extendedItemFlag                                 = 0x80
	termsHaveLock, termsHaveFreeze, termsHaveWarrant = 1, 2, 4
	termsPrefix                                      = 0x7f
)

// Each function in this file takes a scanner after the kind of a record. It adds nothing and returns
// false unless the record has the layout of its code.

// encodeTransfer encodes a request or, with hasState, a statement.
func (s *recordScanner) encodeTransfer(hasState bool) bool {
	start := s.offset
	headerEnd, stringEnd := s.skipOrderHeader()
	if !s.skipTransferItem() {
		return false
	}
	inputStart := s.offset + keyBytes
	idStart := inputStart + 1
	s.offset = idStart + idBytes
	code, stateStart := byte(codeRequest), 0
	if hasState {
		s.skipVarint() // version
		code, stateStart = codeExport, s.offset
		s.skipStateString()
		s.offset += stateSuffixBytes
	} else {
		s.offset += hashBytes + keyBytes
	}
	end, text := s.offset, s.text
	if end >= s.end || hasState && (text[inputStart] != 1 || text[end] != 0) || stringEnd < headerEnd && text[stringEnd] != routingKeyFlag|text[idStart] {
		return false
	}
	suffixStart := end
	if hasState {
		suffixStart++ // the count of omitted items
	}
	if suffixStart+1+signatureBytes <= s.end && text[suffixStart] == 1 {
		code |= flagSigned
	}
	s.addRecordCode(code)
	s.columns[columnKinds].addByte(text[start-1])
	s.encodeTime(start, &s.lastDeadline)
	s.encodeString(columnHeaders, start+wordBytes, stringEnd)
	s.encodeString(columnItems, headerEnd, inputStart-keyBytes)
	s.transfers = append(s.transfers, locatedTransfer{uint32(start), uint32(headerEnd), uint32(inputStart), uint32(end), uint32(len(s.orders)), hasState})
	order := s.addOrder()
	order.receiptID, order.newOwner = [idBytes]byte(text[idStart:]), s.encodeKey(inputStart-keyBytes, keyBytes)
	s.addLiteral(idStart, idBytes)
	if hasState {
		s.addBytes(columnVersions, idStart+idBytes, stateStart)
		order.state, order.owner = s.encodeString(columnStates, stateStart, end-stateSuffixBytes), s.encodeKey(end-stateSuffixBytes, keyBytes)
		s.encodeSource(text[end-idBytes-1])
		s.addLiteral(end-idBytes, idBytes)
	} else {
		s.encodeSource(text[inputStart])
		s.addLiteral(idStart+idBytes, hashBytes)
		order.owner = s.encodeKey(end-keyBytes, keyBytes)
	}
	if code&flagSigned != 0 {
		s.addLiteral(suffixStart+1, shortBytes)
		s.addLiteral(suffixStart+1+shortBytes, shortBytes)
		suffixStart += 1 + signatureBytes
	}
	s.addBytes(columnOrderSuffixes, suffixStart, s.end)
	return true
}

// skipOrderHeader returns the end of the header, and the same without a routing key.
func (s *recordScanner) skipOrderHeader() (end, stringEnd int) {
	s.offset += modeOffset
	namesIssuers := s.readByte()&issuersFlag != 0
	s.offset++    // allow_tainted
	s.skipBytes() // trusted ledgers
	s.skipBytes() // reference
	if !namesIssuers {
		return s.offset, s.offset
	}
	size := s.readCount()
	s.offset += size + countMembers(s.text[min(s.offset, s.end):][:size]) + 1 // Each issuer has an input count of 1.
	return s.offset, s.offset - 1
}

// skipTransferItem skips the item count and the item before its new owner, and reports whether that is one transfer.
func (s *recordScanner) skipTransferItem() bool {
	itemCount, typeAndFlag, inputCount := s.readByte(), s.readByte(), s.readByte()
	if itemCount != 1 || receipt.ItemType(typeAndFlag&^extendedItemFlag) != receipt.Transfer || inputCount != 1 {
		return false
	}
	if typeAndFlag&extendedItemFlag != 0 {
		s.skipTerms()
		if receipt.Rule(s.readByte()) != receipt.RuleOwner {
			signerCount := s.readCount()
			s.offset += signerCount * keyBytes
		}
	}
	return true
}

func (s *recordScanner) skipTerms() {
	flags := s.readByte()
	if flags&termsHaveLock != 0 {
		s.offset += keyBytes + 1 + wordBytes // holder, purpose, expiry
	}
	if flags&termsHaveFreeze != 0 {
		s.skipBytes()         // reference
		s.offset += wordBytes // since
	}
	if flags&termsHaveWarrant != 0 {
		s.skipBytes()
	}
}

// skipStateString skips the terms, the kind and the backing of a state.
func (s *recordScanner) skipStateString() {
	if s.offset < s.end && s.text[s.offset] == termsPrefix {
		s.offset++
		s.skipTerms()
	}
	s.skipBytes()
	for range s.readCount() {
		s.offset++     // issuer
		s.skipVarint() // quantity
	}
}

// addEventCode adds code and the link of the current event, and returns its order.
func (s *recordScanner) addEventCode(code byte, index int) *linkedOrder {
	s.addRecordCode(code)
	s.eventLink = s.encodeLink(s.recordStart, index, true)
	return &s.orders[s.eventLink]
}

// selectReceiptFlag takes the result of findOrder.
func (s *recordScanner) selectReceiptFlag(index, idStart int) byte {
	if index < len(s.orders) && s.orders[index].receiptID == [idBytes]byte(s.text[idStart:]) {
		return 0
	}
	return flagNewReceipt
}

// encodeReceiptVersion encodes the bytes from start, a receipt ID at idStart, and the bytes up to end.
func (s *recordScanner) encodeReceiptVersion(order *linkedOrder, flags byte, start, idStart, end int) {
	s.addBytes(columnEventPrefixes, start, idStart)
	if flags&flagNewReceipt != 0 {
		order.receiptID = [idBytes]byte(s.text[idStart:])
		s.addLiteral(idStart, idBytes)
	}
	s.addBytes(columnVersions, idStart+idBytes, end)
}

func (s *recordScanner) encodeExported() bool {
	start := s.offset + orderIDBytes
	idStart := start + 2 // destination, version count
	if idStart+idBytes > s.end || s.text[idStart-1] != 1 {
		return false
	}
	index := s.findOrder(s.offset)
	flags := s.selectReceiptFlag(index, idStart)
	s.encodeReceiptVersion(s.addEventCode(codeVersion|flags, index), flags, start, idStart, s.end)
	return true
}

func (s *recordScanner) encodeEndorsed() bool {
	s.skipBytes() // endorsed ledgers
	s.skipBytes() // confirming ledgers
	if s.readByte() != 1 || s.offset+idBytes > s.end || s.selectReceiptFlag(s.eventLink, s.offset) != 0 {
		return false
	}
	s.addRecordCode(codeEndorsed)
	s.encodeReceiptVersion(nil, 0, s.recordStart, s.offset, s.end)
	return true
}

func (s *recordScanner) encodeRegistered() bool {
	start, hashStart := s.offset+orderIDBytes, s.end-hashBytes
	if start > hashStart {
		return false
	}
	s.addEventCode(codeRegistered, s.findOrder(s.offset))
	s.encodeString(columnIssuers, start, hashStart)
	s.addLiteral(hashStart, hashBytes)
	return true
}

// encodeSettled takes an event with one output, whose origin is the order, and an input of the same ID.
func (s *recordScanner) encodeSettled() bool {
	orderStart, text := s.offset, s.text
	s.offset += orderIDBytes
	s.skipBytes() // endorsed ledgers
	outputCount, idStart := s.readByte(), s.offset+1
	s.offset = idStart + idBytes
	s.skipVarint() // version
	stateStart := s.offset
	s.skipStateString()
	ownerStart, labelStart := s.offset, s.offset+stateSuffixBytes
	if outputCount != 1 || labelStart > s.end || [idBytes]byte(text[labelStart-idBytes:]) != [idBytes]byte(text[orderStart+originOffset:]) {
		return false
	}
	labelBytes := bytes.Index(text[labelStart:s.end], text[idStart:idStart+idBytes])
	s.offset = labelStart + labelBytes + idBytes
	s.skipVarint() // version
	prefixStart := s.offset
	if labelBytes < 0 || prefixStart+keyPrefixBytes > s.end {
		return false
	}
	index := s.findOrder(orderStart)
	flags := s.selectReceiptFlag(index, idStart)
	if flags != 0 || !s.hasOutputState(&s.orders[index], stateStart, ownerStart, prefixStart) {
		flags |= flagNewState
	}
	order := s.addEventCode(codeSettled|flags, index)
	s.encodeReceiptVersion(order, flags, orderStart+orderIDBytes, idStart, stateStart)
	if flags&flagNewState != 0 {
		order.state = s.encodeString(columnStates, stateStart, ownerStart)
		order.newOwner, order.owner = s.encodeKey(ownerStart, keyBytes), s.encodeKey(prefixStart, keyPrefixBytes)
	}
	s.encodeSource(text[ownerStart+keyBytes])
	s.addBytes(columnLabels, labelStart, labelStart+labelBytes)
	s.addBytes(columnVersions, labelStart+labelBytes+idBytes, prefixStart)
	s.encodeString(columnInputSuffixes, prefixStart+keyPrefixBytes, s.end)
	return true
}

func (s *recordScanner) hasOutputState(order *linkedOrder, stateStart, ownerStart, prefixStart int) bool {
	return bytes.Equal(s.getString(order.state), s.text[stateStart:ownerStart]) &&
		areKeysEqual(&s.keys[order.newOwner], getShort(s.text, ownerStart), keyBytes) &&
		areKeysEqual(&s.keys[order.owner], getShort(s.text, prefixStart), keyPrefixBytes)
}

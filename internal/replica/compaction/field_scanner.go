package compaction

import (
	"math"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	networkBytes   = len(receipt.NetworkID{})
	hashBytes      = len(proof.Hash{})
	signatureBytes = len(receipt.Signature{})
)

// fieldScanner shows a fieldEncoder where the fields of the common records are. It validates
// nothing, and the decoder does not depend on it: a record that it misreads only takes more space.
type fieldScanner struct {
	codec.Reader
	encoder *fieldEncoder
}

// scanRecord calls scan on the next length-prefixed record, and skips what that leaves.
func (s *fieldScanner) scanRecord(scan func(*fieldScanner)) {
	size := len(s.ReadBytes())
	outer := s.Reader
	s.Reader, s.encoder.hasReference = codec.NewReaderAt(s.encoder.text[:s.Offset()], s.Offset()-size), false
	if size > 0 {
		scan(s)
	}
	s.Reader = outer
}

func (s *fieldScanner) readCount() int { return s.ReadCount("element", math.MaxInt) }

func (s *fieldScanner) scanField(class fieldClass) {
	start := s.Offset()
	if s.ReadFixed(fieldSizes[class]) != nil {
		s.encoder.encodeField(class, start)
	}
}

func (s *fieldScanner) scanDeferredID() {
	start := s.Offset()
	if s.ReadFixed(fieldSizes[classOrderID]) != nil {
		s.encoder.deferOrderID(start)
	}
}

func (s *fieldScanner) scanOpaque(size int) {
	start := s.Offset()
	if len(s.ReadFixed(size)) > 0 {
		s.encoder.encodeOpaque(start, size)
	}
}

func (s *fieldScanner) scanTime(operation byte) {
	start := s.Offset()
	if s.ReadFixed(8) != nil {
		s.encoder.encodeTime(operation, start)
	}
}

// finishTransfer ends a record whose order ID can be derived.
func (s *fieldScanner) finishTransfer(operation byte, start int) {
	s.encoder.encodeTransfer(operation, start, s.Offset()+s.Len())
}

func (s *fieldScanner) scanCertifiedHeader() {
	s.ReadFixed(networkBytes + 1)
	s.ReadUvarint() // height
	s.scanOpaque(hashBytes)
	s.ReadUvarint() // epoch
	s.scanOpaque(8 + 4*hashBytes)
	s.ReadUvarint() // view
	s.ReadUint8()   // signers
	s.scanOpaque(proof.QuorumSize * signatureBytes)
}

func (s *fieldScanner) scanBlock() {
	s.ReadUvarint() // height
	s.scanOpaque(hashBytes)
	s.scanTime(operationTime)
	s.scanOpaque(s.readCount() * len(consensus.Nonce{}))
	s.ReadUvarint() // payload size
	for range s.readCount() {
		s.scanRecord((*fieldScanner).scanRequest)
	}
	for range s.readCount() {
		s.scanRecord((*fieldScanner).scanDelivery)
	}
}

func (s *fieldScanner) scanDelivery() {
	s.scanCertifiedHeader()
	s.ReadUint8()   // receiver
	s.ReadUvarint() // acknowledged count
	s.scanOpaque(s.readCount() * (1 + hashBytes))
	s.ReadUvarint() // leaf index
	s.ReadUvarint() // leaf count
	s.scanOpaque(s.readCount() * hashBytes)
	linkCount := s.readCount()
	s.scanOpaque((linkCount + min(linkCount, 1)) * hashBytes)
	s.ReadUvarint() // first sequence number
	s.scanOpaque(hashBytes)
	for range s.readCount() {
		s.scanTime(operationTime)
		for range s.readCount() {
			s.scanRecord((*fieldScanner).scanMessage)
		}
	}
}

func (s *fieldScanner) scanRequest() {
	start, kind := s.Offset(), message.RequestKind(s.ReadUint8())
	switch kind {
	case message.RequestOrder:
		if s.scanSignedOrder(false) {
			s.finishTransfer(operationRequest, start)
		}
	case message.RequestIssue:
		s.ReadFixed(1 + 8) // ledger, deadline
		s.ReadBytes()      // reference
		for range s.readCount() {
			s.ReadBytes() // number
			for range 2*s.readCount() + 1 {
				s.ReadBytes() // attributes, kind
			}
			s.ReadUvarint() // quantity
			s.scanField(classKey)
		}
	default:
	}
}

func (s *fieldScanner) scanMessage() {
	start, kind := s.Offset(), message.Kind(s.ReadUint8())
	switch kind {
	case message.KindExport:
		if s.scanSignedOrder(true) {
			s.finishTransfer(operationExport, start)
		}
	case message.KindSettle, message.KindReturn, message.KindRestore:
		s.scanOrder(true)
	case message.KindSettleNotice, message.KindConfirmExport:
		s.scanDeferredID()
	case message.KindConfirm:
		s.scanDeferredID()
		s.scanField(classID)
		s.scanField(classHash)
	default:
	}
}

func (s *fieldScanner) scanSignedOrder(isPartial bool) (isSingleTransfer bool) {
	isSingleTransfer = s.scanOrder(isPartial)
	for s.ReadUvarint() != 0 {
		if isSingleTransfer {
			s.scanOpaque(signatureBytes)
		} else { // Each source's Export repeats the signature.
			s.scanField(classHash)
			s.scanField(classHash)
		}
	}
	return isSingleTransfer
}

func (s *fieldScanner) scanOrder(isPartial bool) (isSingleTransfer bool) {
	s.scanTime(operationDeadline)
	s.ReadFixed(3) // destination, mode, allow_tainted
	s.ReadBytes()  // trusted ledgers
	s.ReadBytes()  // reference
	itemCount := s.readCount()
	for range itemCount {
		isSingleTransfer = s.scanItem(isPartial) == receipt.Transfer && itemCount == 1
	}
	if !isPartial || s.ReadUvarint() == 0 { // omitted item count
		return isSingleTransfer
	}
	for range itemCount {
		s.ReadUvarint() // item index
	}
	for range s.readCount() {
		s.scanField(classHash)
	}
	return false
}

func (s *fieldScanner) scanItem(isPartial bool) receipt.ItemType {
	itemType, inputCount := receipt.ItemType(s.ReadUint8()), s.readCount()
	if itemType == receipt.Split {
		for range s.readCount() {
			s.scanField(classKey)
			s.skipBacking()
		}
	} else {
		s.scanField(classKey)
	}
	for range inputCount {
		if isPartial && s.ReadBool() {
			s.scanState()
			continue
		}
		s.ReadUint8() // source
		s.scanField(classID)
		s.scanField(classHash)
		s.scanField(classKey)
	}
	return itemType
}

func (s *fieldScanner) skipBacking() {
	for range s.readCount() {
		s.ReadUint8()   // issuer
		s.ReadUvarint() // quantity
	}
}

func (s *fieldScanner) scanVersion() {
	s.scanField(classID)
	s.ReadUvarint()
}

func (s *fieldScanner) scanVersions() {
	for range s.readCount() {
		s.scanVersion()
	}
}

func (s *fieldScanner) scanState() {
	s.scanVersion()
	s.ReadBytes() // kind
	s.skipBacking()
	s.scanField(classKey)
	s.ReadUint8() // controller
	s.scanField(classID)
}

func (s *fieldScanner) scanEvents() {
	for s.Len() > 0 {
		s.scanRecord((*fieldScanner).scanEvent)
	}
}

func (s *fieldScanner) scanEvent() {
	kind := message.EventKind(s.ReadUint8())
	if kind != message.EventEndorsed {
		s.scanField(classOrderID)
	}
	switch kind {
	case message.EventIssued:
		s.scanActiveViews()
	case message.EventSettled:
		s.ReadBytes() // endorsed ledgers
		s.scanActiveViews()
		for range s.readCount() {
			s.scanVersion()
			s.scanField(classKeyPrefix)
			s.ReadUint8() // source
			for range 3 {
				s.ReadUvarint() // source height, first output, output count
			}
		}
	case message.EventExported:
		s.ReadUint8() // destination
		s.scanVersions()
	case message.EventEndorsed:
		s.ReadBytes() // endorsed ledgers
		s.ReadBytes() // confirming ledgers
		s.scanVersions()
	default:
	}
}

func (s *fieldScanner) scanActiveViews() {
	for range s.readCount() {
		s.ReadUint8() // status
		s.scanState()
		for range s.readCount() {
			s.ReadUint8() // a ledger of the label
			s.ReadBytes() // its predecessors
		}
		s.ReadBytes() // removed ledgers
		s.ReadBytes() // disputing ledgers
	}
}

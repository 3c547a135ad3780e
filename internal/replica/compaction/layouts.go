package compaction

import (
	"encoding/binary"
	"math/bits"

	"github.com/tevora-clearing/tessera/internal/common/merkle"
	"github.com/tevora-clearing/tessera/internal/replica/consensus"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	networkBytes   = len(receipt.NetworkID{})
	hashBytes      = len(proof.Hash{})
	signatureBytes = len(receipt.Signature{})
	// earlierConfirmExportKind is in the blocks of rules versions 2 and 3.
	earlierConfirmExportKind = message.KindAnnouncement + 1
)

// The markers of terms in the encodings of packages receipt and message.
const (
	extendedItemFlag, mergedSharesFlag               = 0x80, 0x40
	termsHaveLock, termsHaveFreeze, termsHaveWarrant = 1, 2, 4
	termsPrefix, holderMarker                        = "\x7f", "\x80\x80\x04"
)

func (s *fieldScanner) scanOwnHeader() { s.scanCertifiedHeader((*fieldScanner).scanOpaque) }

func (s *fieldScanner) scanCertifiedHeader(scanHashes func(*fieldScanner, int)) {
	s.skipFixed(networkBytes + 1)
	s.skipVarint() // height
	scanHashes(s, hashBytes)
	s.skipVarint() // epoch
	scanHashes(s, 8+4*hashBytes)
	s.skipVarint() // view
	s.skipFixed(1) // signers
	scanHashes(s, proof.QuorumSize*signatureBytes)
}

func (s *fieldScanner) scanBlock() {
	s.skipVarint() // height
	s.scanOpaque(hashBytes)
	s.scanTime(operationTime)
	s.scanOpaque(s.readCount() * len(consensus.Nonce{}))
	s.skipVarint() // payload size
	for range s.readCount() {
		s.scanRecord((*fieldScanner).scanRequest)
	}
	for range s.readCount() {
		s.scanRecord((*fieldScanner).scanDelivery)
	}
}

func (s *fieldScanner) scanChannelProof(scanHashes func(*fieldScanner, int)) {
	s.scanCertifiedHeader(scanHashes)
	s.skipFixed(1) // receiver
	s.skipVarint() // acknowledged count
	scanHashes(s, s.readCount()*(1+hashBytes))
	s.skipVarint() // leaf index
	s.skipVarint() // leaf count
	scanHashes(s, s.readCount()*hashBytes)
	linkCount := s.readCount()
	scanHashes(s, (linkCount+min(linkCount, 1))*hashBytes)
}

func (s *fieldScanner) scanDelivery() {
	start, heightOffset := s.offset, s.offset+networkBytes+1
	if heightOffset < s.end && s.text[heightOffset] == 0 { // A removed proof depends only on its sender.
		s.scanChannelProof((*fieldScanner).skipFixed)
		s.finishString(start)
	} else {
		s.scanChannelProof((*fieldScanner).scanOpaque)
	}
	s.skipVarint() // first sequence number
	s.scanField(classHash)
	for range s.readCount() {
		s.scanTime(operationTime)
		for range s.readCount() {
			s.scanRecord((*fieldScanner).scanMessage)
		}
	}
}

func (s *fieldScanner) scanRequest() {
	kind := message.RequestKind(s.readByte())
	switch kind {
	case message.RequestOrder:
		s.scanSignatures(s.scanOrder(false))
	case message.RequestIssue:
		s.skipFixed(1 + 8) // ledger, deadline
		s.skipBytes()      // reference
		for range s.readCount() {
			s.skipBytes() // number
			for range 2 * s.readCount() {
				s.skipBytes() // attributes
			}
			s.skipPrefix(termsPrefix) // It marks an indivisible lot.
			s.skipBytes()             // kind
			s.skipVarint()            // quantity
			s.scanField(classKey)
		}
	default:
	}
}

func (s *fieldScanner) scanMessage() {
	kind := message.Kind(s.readByte())
	switch kind {
	case message.KindExport:
		s.scanSignatures(s.scanOrder(true))
	case message.KindSettle, message.KindReturn, message.KindRestore:
		s.scanOrder(true)
	case message.KindSettleNotice, message.KindConfirmExport, earlierConfirmExportKind:
		s.scanRepliedID()
	case message.KindForget, message.KindRecovered:
		for range s.readCount() {
			s.scanRepliedID()
		}
	case message.KindConfirm:
		s.scanRepliedID()
		s.scanField(classID)
		s.scanField(classHash)
	default:
	}
}

func (s *fieldScanner) scanSignatures(isSingleTransfer bool) {
	for s.offset < s.end {
		signer, _ := binary.Uvarint(s.text[s.offset:s.end])
		s.skipVarint()
		switch {
		case signer == 0:
			return
		case signer > message.AccountSignerOffset:
			s.scanAccountSignature()
		case isSingleTransfer:
			s.scanSignature()
		default: // Each source's Export repeats the signature.
			s.scanField(classHash)
			s.scanField(classHash)
		}
	}
}

func (s *fieldScanner) scanAccountSignature() {
	threshold := s.readCount()
	for range s.readCount() {
		s.scanField(classKey)
	}
	s.skipVarint() // signers
	for range 2 * threshold {
		s.scanField(classHash)
	}
}

func (s *fieldScanner) scanOrder(isPartial bool) (isSingleTransfer bool) {
	s.scanTime(operationDeadline)
	s.skipFixed(1) // destination
	namesIssuers := s.readByte()&issuersFlag != 0
	s.skipFixed(1) // allow_tainted
	s.skipBytes()  // trusted ledgers
	s.skipBytes()  // reference
	if namesIssuers {
		s.scanIssuers()
	}
	itemCount := s.readCount()
	for range itemCount {
		isSingleTransfer = s.scanItem(isPartial) == receipt.Transfer && itemCount == 1
	}
	if !isPartial {
		if isSingleTransfer {
			s.finishTransfer(operationRequest)
		}
		return isSingleTransfer
	}
	isWhole := s.offset < s.end && s.text[s.offset] == 0 // omitted item count
	if isSingleTransfer && isWhole {
		s.finishTransfer(operationExport)
	}
	s.skipVarint()
	if !isWhole {
		s.scanItemProof(itemCount)
	}
	return isSingleTransfer && isWhole
}

func (s *fieldScanner) scanIssuers() {
	issuerCount := 0
	for range s.readCount() {
		issuerCount += bits.OnesCount8(s.readByte())
	}
	for range issuerCount {
		s.skipVarint() // input count
	}
	s.skipFixed(1) // routing key
}

func (s *fieldScanner) scanItemProof(itemCount int) {
	for range itemCount {
		s.skipVarint() // item index
	}
	for range s.readCount() {
		s.scanField(classHash)
	}
}

func (s *fieldScanner) scanItem(isPartial bool) receipt.ItemType {
	typeAndFlag, inputCount := s.readByte(), s.readCount()
	itemType := receipt.ItemType(typeAndFlag &^ (extendedItemFlag | mergedSharesFlag))
	if typeAndFlag&extendedItemFlag != 0 {
		s.scanTerms()
		s.scanAuthorizations(inputCount)
	}
	if typeAndFlag&mergedSharesFlag != 0 {
		s.scanMerge(inputCount)
		return itemType
	}
	if itemType == receipt.Split {
		for range s.readCount() {
			s.scanField(classKey)
			s.scanBacking(s.offset)
		}
	} else {
		s.scanField(classKey)
	}
	for range inputCount {
		hasState := isPartial && s.readByte() == 1
		if hasState {
			s.scanState()
			continue
		}
		s.skipFixed(1) // source
		s.scanField(classID)
		s.scanField(classHash)
		s.scanField(classKey)
	}
	return itemType
}

// scanMerge takes an item that declares its merged shares.
func (s *fieldScanner) scanMerge(inputCount int) {
	const withState, omitted = 1, 2
	start := s.offset
	s.skipBytes() // merged shares
	s.finishString(start)
	start = s.offset
	s.skipFixed(inputCount) // sources
	s.finishString(start)
	for ownedCount := 0; ownedCount < inputCount; {
		ownedCount += s.readCount() + 1
		s.scanField(classKey)
	}
	s.scanField(classKey)
	included := make([]int, 0, 16)
	for index := range inputCount {
		switch s.readByte() {
		case omitted:
			continue
		case withState:
			s.scanState()
		default:
			s.scanField(classID)
			s.scanField(classHash)
		}
		included = append(included, index)
	}
	for range merkle.CountSubsetProof(included, inputCount) {
		s.scanField(classHash)
	}
}

func (s *fieldScanner) scanTerms() {
	flags := s.readByte()
	if flags&termsHaveLock != 0 {
		s.scanField(classKey)
		s.skipFixed(1 + wordBytes) // purpose, expiry
		s.finishString(s.offset - 1 - wordBytes)
	}
	if start := s.offset; flags&termsHaveFreeze != 0 {
		s.skipBytes()          // reference
		s.skipFixed(wordBytes) // since
		s.finishString(start)
	}
	if start := s.offset; flags&termsHaveWarrant != 0 {
		s.skipBytes()
		s.finishString(start)
	}
}

func (s *fieldScanner) scanAuthorizations(inputCount int) {
	for range inputCount {
		if receipt.Rule(s.readByte()) != receipt.RuleOwner {
			for range s.readCount() {
				s.scanField(classKey)
			}
		}
	}
}

// scanBacking ends a string that begins at start.
func (s *fieldScanner) scanBacking(start int) {
	for range s.readCount() {
		s.skipFixed(1) // issuer
		s.skipVarint() // quantity
	}
	s.finishString(start)
}

func (s *fieldScanner) scanVersion() {
	s.scanField(classID)
	s.skipVarint()
}

func (s *fieldScanner) scanVersions() {
	for range s.readCount() {
		s.scanVersion()
	}
}

func (s *fieldScanner) scanState() {
	s.scanVersion()
	if s.skipPrefix(termsPrefix) {
		s.scanTerms()
	}
	kindOffset := s.offset
	s.skipBytes()
	s.scanBacking(kindOffset)
	s.scanField(classKey)
	s.skipFixed(1) // controller
	s.scanField(classID)
}

func (s *fieldScanner) scanEvents() {
	for s.offset < s.end {
		s.scanRecord((*fieldScanner).scanEvent)
	}
}

func (s *fieldScanner) scanEvent() {
	kind := message.EventKind(s.readByte())
	if kind != message.EventEndorsed {
		s.scanField(classOrderID)
	}
	switch kind {
	case message.EventIssued:
		s.scanActiveViews()
	case message.EventSettled:
		s.skipBytes() // endorsed ledgers
		s.scanActiveViews()
		for range s.readCount() {
			s.scanVersion()
			s.scanField(classKeyPrefix)
			s.skipFixed(1) // source
			s.skipVarint() // source height
			if s.skipPrefix(holderMarker) {
				s.scanField(classKeyPrefix)
			}
			s.skipVarint() // first output
			s.skipVarint() // output count
		}
	case message.EventExported:
		s.skipFixed(1) // destination
		s.scanVersions()
	case message.EventRegistered:
		s.skipFixed(1) // destination
		s.skipBytes()  // issuers
		s.scanOpaque(hashBytes)
	case message.EventEndorsed:
		s.skipBytes() // endorsed ledgers
		s.skipBytes() // confirming ledgers
		s.scanVersions()
	default:
	}
}

func (s *fieldScanner) scanActiveViews() {
	for range s.readCount() {
		s.skipFixed(1) // status
		s.scanState()
		for range s.readCount() {
			s.skipFixed(1) // a ledger of the label
			s.skipBytes()  // its predecessors
		}
		s.skipBytes() // removed ledgers
		s.skipBytes() // disputing ledgers
	}
}

package auditquery

import (
	"encoding/binary"
	"fmt"
	"math/big"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/common/challenge"
	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

// The query kinds. Bodies are JSON. Every kind but QueryFaults and QueryFault
// needs the certificate of an auditor or of the ledger's operator.
const (
	// QueryFaults has no body. The answer is the JSON label.Set of the faulty ledgers.
	QueryFaults = "audit/faults"
	// QueryFault takes a label.LedgerID. The answer is a JSON Fault.
	QueryFault = "audit/fault"
	// QueryObservations takes a HeightRange. The answer is a Page with the observations of each block.
	QueryObservations = "audit/claims"
	// QueryRecentObservations takes a RecentRange. It is QueryObservations for the blocks in memory, which
	// are those above the Cursor of its Page. That has no items if the range starts below them.
	QueryRecentObservations = "audit/recent-claims"
	// QueryEvents takes a HeightRange. The answer is a Page with the length-prefixed events of each block.
	QueryEvents = "audit/events"
	// QueryHeightBefore takes a receipt.Timestamp. The answer is the JSON height of the last older block.
	QueryHeightBefore = "audit/height-before"
	// QueryDecisions takes a proof.Subject. The answer is a proof.Relay of the received statements that decide it.
	QueryDecisions = "audit/decisions"
	// QueryMovePage takes a challenge.MoveScan. The answer is an encoded challenge.MovePage.
	QueryMovePage = "audit/move-page"
	// QueryEpochChain takes a label.LedgerID. The answer is the epoch chain that the replica knows of that ledger.
	QueryEpochChain = "audit/epoch-chain"
	// QueryAnswer takes a challenge.Gap of the ledger. The answer is an encoded challenge.Answer, or empty.
	QueryAnswer = "audit/answer"
	// QueryWitness takes a WitnessQuery. The answer is a proof.EventProof, or empty.
	QueryWitness = "audit/witness"
	// QueryReceipts takes a ReceiptScan. The answer is a Page of encoded message.ReceiptView values.
	QueryReceipts = "audit/receipts"
	// QueryTotals has no body. The answer is a JSON Totals.
	QueryTotals = "audit/totals"
	// QuerySettlements takes up to MaxSettlementOrders order IDs. The answer is
	// a JSON list of the heights at which the ledger settled them, or 0.
	QuerySettlements = "audit/settlements"
)

// Limits of queries and answers.
const (
	// PageBytes is the size at which a Page takes no further item.
	PageBytes = 1 << 20
	// MaxRecentPageBytes bounds RecentRange.PageBytes.
	MaxRecentPageBytes = 4 * PageBytes
	// ScanRangeSize divides the slots of the receipt table into ranges. A Page covers at most one.
	ScanRangeSize = 8192
	// MaxPageBlocks bounds the items of a Page of blocks.
	MaxPageBlocks       = 256
	MaxSettlementOrders = 256
)

// HeightRange selects the committed blocks after After, up to and including Through.
type HeightRange struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	// EventKind, unless 0, lets a replica omit the other kinds from the answer to QueryEvents.
	EventKind message.EventKind `json:"event_kind,omitzero"`
}

// RecentRange selects all committed blocks after After.
type RecentRange struct {
	After uint64 `json:"after"`
	// PageBytes replaces the constant of that name.
	PageBytes int `json:"page_bytes"`
}

// SelectEvents returns the events of the given kind among a block's length-prefixed events, in the same encoding.
func SelectEvents(events []byte, kind message.EventKind) (selected []byte) {
	reader := codec.NewReader(events)
	for reader.Len() > 0 {
		event := reader.ReadBytes()
		if len(event) > 0 && message.EventKind(event[0]) == kind {
			selected = codec.AppendBytes(selected, event)
		}
	}
	return selected
}

// ReceiptScan selects live receipts.
type ReceiptScan struct {
	// Cursor is a table slot: the start of a range at first, and then the Cursor of the last Page.
	Cursor uint64 `json:"cursor"`
	// Ledger, if set, selects only the receipts whose label names it.
	Ledger *label.LedgerID `json:"ledger,omitempty"`
	Window api.IDWindow    `json:"window,omitzero"`
}

// WitnessQuery selects the event of the block at Height that contradicts Gap.
type WitnessQuery struct {
	Gap    challenge.Gap `json:"gap"`
	Height uint64        `json:"height"`
}

// Page is a part of a list.
type Page struct {
	// Height is the replica's committed height. For QueryEvents it is at most the
	// end of the range, so that the answers of honest replicas are equal.
	Height uint64
	// Cursor continues a ReceiptScan unless IsLast.
	Cursor uint64
	IsLast bool
	Items  [][]byte
}

// Encode returns the encoding of p.
func (p *Page) Encode() []byte {
	size := 2*binary.MaxVarintLen64 + 1
	for _, item := range p.Items {
		size += binary.MaxVarintLen32 + len(item)
	}
	buffer := codec.AppendBool(binary.AppendUvarint(binary.AppendUvarint(make([]byte, 0, size), p.Height), p.Cursor), p.IsLast)
	for _, item := range p.Items {
		buffer = codec.AppendBytes(buffer, item)
	}
	return buffer
}

// ParsePage decodes a Page, which aliases encoded.
func ParsePage(encoded []byte) (Page, error) {
	reader := codec.NewReader(encoded)
	page := Page{Height: reader.ReadUvarint(), Cursor: reader.ReadUvarint(), IsLast: reader.ReadBool()}
	for reader.Len() > 0 {
		if len(page.Items) == ScanRangeSize {
			return Page{}, fmt.Errorf("the page has over %d items", ScanRangeSize)
		}
		page.Items = append(page.Items, reader.ReadBytes())
	}
	return page, reader.Err()
}

// Fault is what made a ledger faulty at the ledger that answers.
type Fault struct {
	Kind    message.RequestKind `json:"kind"`
	Payload []byte              `json:"payload"`
	// Time is when the answering ledger committed it.
	Time receipt.Timestamp `json:"time"`
}

// Totals is what an issuer has issued and not redeemed, by kind, as of Height.
type Totals struct {
	Height      uint64              `json:"height"`
	Outstanding map[string]*big.Int `json:"outstanding"`
	// PeerHeights holds, by ledger, the highest block from which this ledger has applied messages.
	PeerHeights []uint64 `json:"peer_heights"`
}

package reclaim

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/message"
	"github.com/tevora-clearing/tessera/internal/replica/legacy/internal/wire"
	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/proof"
	"github.com/tevora-clearing/tessera/receipt"
)

// The query kinds. Bodies and answers are JSON. Each needs the certificate of an auditor or of the
// ledger's operator. Except for the last two, honest replicas with the same blocks give equal answers.
const (
	// QueryProgress takes the label.Set of the retired ledgers, and returns a Progress.
	QueryProgress = "retirement/progress"
	// QueryRecords takes a RecordsQuery and returns a RecordsPage.
	QueryRecords = "retirement/records"
	// QueryStates takes a StatesQuery and returns a StatesPage.
	QueryStates = "retirement/states"
	// QueryDigests takes a DigestsQuery and returns the indexes of the digests that are in the registry.
	QueryDigests = "retirement/digests"
	// QueryExports takes an ExportsQuery and returns a page of encoded SealedExports, sorted by order ID. The last page is empty.
	QueryExports = "retirement/exports"
	// QueryRegistrations takes a RegistrationsQuery and returns a page of Registrations, sorted by digest. The last page is empty.
	QueryRegistrations = "retirement/registrations"
	// QueryProof takes a ProofQuery and returns a Proof.
	QueryProof = "retirement/proof"
	// QueryFirstHeight has no body, and returns the height from which the replica has all blocks.
	QueryFirstHeight = "retirement/first_height"
)

// Limits of queries.
const (
	MaxPageBlocks   = 4096
	MaxQueryDigests = 16384
)

// Progress is how far a ledger has taken the retirements.
type Progress struct {
	Seals Seals `json:"seals"`
	// Clocks holds the highest send time applied from each retired ledger.
	Clocks map[label.LedgerID]receipt.Timestamp `json:"clocks"`
	// HasParkedExport means that an Export to a retired ledger waits for a statement that may be in transit.
	HasParkedExport bool `json:"has_parked_export"`
	// KeepsExports means that the ledger's rules keep a SealedExport at a seal, and Registrations.
	KeepsExports bool `json:"keeps_exports,omitzero"`
	// EarlierSeals holds the ledgers that it sealed before its rules kept SealedExports.
	EarlierSeals label.Set `json:"earlier_seals,omitzero"`
}

// Heights selects up to MaxPageBlocks committed blocks: those after After, up to and including Through.
type Heights struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
}

// RecordsQuery selects the records that concern Retired, from the highest of the heights down.
type RecordsQuery struct {
	Heights
	Retired label.Set `json:"retired"`
}

// Record is an input of a block that concerns a retired ledger. It has either Message or Request.
type Record struct {
	Height uint64         `json:"height"`
	Author label.LedgerID `json:"author"`
	// Message is a statement or a SettleNotice of Author. SendTime is receipt.Never if it was relayed.
	Message  []byte            `json:"message,omitempty"`
	SendTime receipt.Timestamp `json:"send_time,omitzero"`
	// IsAuthorized means that the authority relayed Message.
	IsAuthorized bool `json:"is_authorized,omitzero"`
	// Request is an order to a retired ledger, of which the ledger that answers is a source.
	Request []byte `json:"request,omitempty"`
}

// RecordsPage has the records of the blocks from RecordsQuery.Through down to After, exclusive.
type RecordsPage struct {
	Records []Record `json:"records"`
	After   uint64   `json:"after"`
	// Time is that of the lowest of these blocks.
	Time receipt.Timestamp `json:"time"`
}

// AppendRecords appends the records of the block at height that concern retired.
func AppendRecords(records []Record, retired label.Set, height uint64, requests [][]byte, deliveries []*proof.Delivery) []Record {
	maybeAppendMessage := func(record Record) {
		kind, isAuthorRetired := wire.PeekKind(record.Message), retired.Contains(record.Author)
		if kind == message.KindSettleNotice && isAuthorRetired || kind.IsStatement() && (isAuthorRetired || isDestinedFor(retired, record.Message)) {
			record.Height, record.Message = height, bytes.Clone(record.Message)
			records = append(records, record)
		}
	}
	for _, delivery := range deliveries {
		for _, batch := range delivery.Batches {
			for _, encoded := range batch.Messages {
				maybeAppendMessage(Record{Author: delivery.Sender(), Message: encoded, SendTime: batch.Time})
			}
		}
	}
	for _, encoded := range requests {
		if hasKind(encoded, message.RequestOrder) && isDestinedFor(retired, encoded) {
			records = append(records, Record{Height: height, Request: bytes.Clone(encoded)})
		}
		for _, statement := range ListRelayedStatements(encoded) {
			maybeAppendMessage(Record{
				Author: statement.Author, Message: statement.Message, SendTime: receipt.Never, IsAuthorized: hasKind(encoded, message.RequestAuthorityRelay),
			})
		}
	}
	return records
}

// isDestinedFor takes a statement or an order request. Both start with a kind, a deadline and a destination.
func isDestinedFor(ledgers label.Set, encoded []byte) bool {
	const destinationOffset = 9
	return len(encoded) > destinationOffset && ledgers.Contains(label.LedgerID(encoded[destinationOffset]))
}

// StatesQuery selects the states that the ledger created at the heights, and whose IDs pass Filter.
type StatesQuery struct {
	Heights
	Filter IDFilter `json:"filter"`
}

// StatesPage has the concatenated states of the blocks from StatesQuery.Through down to After, exclusive.
type StatesPage struct {
	States []byte `json:"states"`
	After  uint64 `json:"after"`
}

// AppendStates appends the states that a block's events create and whose IDs pass filter.
func AppendStates(states []byte, encodedEvents [][]byte, filter IDFilter) []byte {
	var event message.Event
	for _, encoded := range encodedEvents {
		if !message.EventKind(encoded[0]).CreatesStates() {
			continue
		}
		_, _ = event.DecodeAt(encoded, 0) // The ledger has encoded it.
		for index := range event.Receipts {
			if filter.MayContain(event.Receipts[index].State.ID) {
				states = event.Receipts[index].State.AppendTo(states)
			}
		}
	}
	return states
}

// IDFilter is a Bloom filter of receipt IDs with one probe.
type IDFilter []byte

// NewIDFilter returns an empty filter for idCount IDs. Its size is bounded, so that it fits a query.
func NewIDFilter(idCount int) IDFilter {
	const bytesPerID, minBytes, maxBytes = 4, 1 << 10, 1 << 20
	return make(IDFilter, min(minBytes+bytesPerID*idCount, maxBytes))
}

// AddID makes id pass f.
func (f IDFilter) AddID(id receipt.ID) { f[f.computeIndex(id)] |= 1 << (id[0] % 8) }

// MayContain is true for every added ID, and for few others.
func (f IDFilter) MayContain(id receipt.ID) bool {
	return len(f) > 0 && f[f.computeIndex(id)]&(1<<(id[0]%8)) != 0
}

func (f IDFilter) computeIndex(id receipt.ID) uint64 {
	return binary.BigEndian.Uint64(id[1:]) % uint64(len(f))
}

// DigestsQuery asks which digests are unconsumed.
type DigestsQuery struct {
	// MinHeight makes a replica with a lower committed height refuse the query.
	MinHeight uint64 `json:"min_height"`
	// Digests holds concatenated digests. Each of the first ones is a transit digest, of the order at the same offset of OrderIDs.
	Digests  []byte `json:"digests"`
	OrderIDs []byte `json:"order_ids"`
}

// SelectDigests returns the indexes of the digests that isSelected accepts. Its orderID is nil unless digest is a transit digest.
func (q *DigestsQuery) SelectDigests(isSelected func(digest receipt.Digest, orderID *receipt.OrderID) bool) (indexes []int, err error) {
	const size = len(receipt.Digest{})
	if len(q.Digests)%size != 0 || len(q.OrderIDs)%size != 0 || len(q.Digests) > size*MaxQueryDigests {
		return nil, fmt.Errorf("digests has %d bytes and order_ids %d, expected up to %d values of %d bytes", len(q.Digests), len(q.OrderIDs), MaxQueryDigests, size)
	}
	for offset := 0; offset < len(q.Digests); offset += size {
		var orderID *receipt.OrderID
		if offset < len(q.OrderIDs) {
			orderID = (*receipt.OrderID)(q.OrderIDs[offset:])
		}
		if isSelected(receipt.Digest(q.Digests[offset:]), orderID) {
			indexes = append(indexes, offset/size)
		}
	}
	return indexes, nil
}

// ProofQuery selects the message of a Record.
type ProofQuery struct {
	Height uint64         `json:"height"`
	Author label.LedgerID `json:"author"`
	// Hash is that of Statement.ComputeHash.
	Hash receipt.Digest `json:"hash"`
}

// Package tracing records when blocks commit, and when the inputs of sampled orders reach them.
// It knows no message kind, so it follows any commit protocol. Package phases joins the records.
package tracing

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"

	"github.com/tevora-clearing/tessera/label"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// SamplePeriod is the number of orders per sampled order.
	SamplePeriod = 64
	// maxRecords bounds a Buffer to 3 MiB. A further record replaces the oldest.
	maxRecords = 1 << 16
)

// IsSampled gives the same answer at the client and at every ledger. It rejects the zero ID of a message without an order.
func IsSampled(id *receipt.OrderID) bool { return id[len(id)-1]%SamplePeriod == 1 }

// OrderKey identifies a sampled order without disclosing its ID.
type OrderKey uint64

// ComputeOrderKey returns a truncated hash of id.
func ComputeOrderKey(id *receipt.OrderID) OrderKey {
	digest := sha256.Sum256(append([]byte("tessera/tracing"), id[:]...))
	return OrderKey(binary.BigEndian.Uint64(digest[:]))
}

// Kind selects the fields of a Record. Each constant lists its fields.
type Kind uint8

// The record kinds. All have Height.
const (
	// KindBlock is a block that committed at Time, and was proposed at BlockTime.
	KindBlock Kind = iota + 1
	// KindRequest is an input of the block: Order, which arrived at Time.
	KindRequest
	// KindMessage is an input of the block about Order, which arrived at Time. Peer emitted
	// it in its block of BlockTime, and sent it while its height was PeerHeight.
	KindMessage
	// KindSettled marks the block that settled Order.
	KindSettled
	// KindSend is the first delivery to Peer at this height, sent at Time.
	KindSend
)

// Record is one observation of a replica.
type Record struct {
	Kind               Kind
	Peer               label.LedgerID
	Order              OrderKey
	Height, PeerHeight uint64
	Time, BlockTime    receipt.Timestamp
}

// Buffer is a ring buffer of a replica's latest records. It is safe for concurrent use.
type Buffer struct {
	// ReadClock is more precise than the time of the event loop, which stands still during an event.
	ReadClock func() receipt.Timestamp

	mutex   sync.Mutex
	records []Record
	// A cursor is firstCursor plus a number of added records.
	firstCursor, addedCount uint64
}

// NewBuffer returns an empty Buffer. Its cursors start at the time in microseconds, so they exceed those before a restart.
func NewBuffer(readClock func() receipt.Timestamp) *Buffer {
	return &Buffer{ReadClock: readClock, firstCursor: uint64(readClock())}
}

// AddRecord appends record.
func (b *Buffer) AddRecord(record Record) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.records) < maxRecords {
		b.records = append(b.records, record)
	} else {
		b.records[b.addedCount%maxRecords] = record
	}
	b.addedCount++
}

// ListRecords returns the remaining records that were added since the call that returned cursor, or all for 0.
func (b *Buffer) ListRecords(cursor uint64) (records []Record, nextCursor uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	oldestCursor := b.firstCursor + b.addedCount - uint64(len(b.records))
	for index := max(cursor, oldestCursor) - b.firstCursor; index < b.addedCount; index++ {
		records = append(records, b.records[index%maxRecords])
	}
	return records, b.firstCursor + b.addedCount
}

// Page is the response of a replica's endpoint, in the encoding of package gob.
type Page struct {
	Records    []Record
	NextCursor uint64
	// FastestSync is the duration of a sync on the uncongested disk.
	FastestSync time.Duration
	// The other fields are cumulative.
	LoopTime, SyncTime, SendTime time.Duration
	SyncCount, SentBytes         uint64
}

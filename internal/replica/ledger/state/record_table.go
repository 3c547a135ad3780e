package state

import (
	"github.com/tevora-clearing/tessera/internal/replica/table"
)

const (
	// recordHeadSize fits a confirmed ACTIVE receipt with one issuer.
	recordHeadSize = 88
	// flagHasTail is the one bit of a record's flags that a RecordTable uses itself.
	flagHasTail byte = 1 << 2
	// Tails are prefetched while about one in prefetchesPerTail records needs one.
	prefetchesPerTail    = 8
	maxTailPrefetchCount = 1024
)

// RecordTable maps a receipt ID to a byte of flags and a body. The rest of a long body is in a second
// table, so that the head never moves and a resumed scan visits every record that stays.
type RecordTable struct {
	// Heads holds the flags, and the start of the body with zero padding.
	Heads *table.Table
	tails *table.Table
	// tailPrefetchCount is the number of further prefetches that include the tail. It is not replicated.
	tailPrefetchCount int
}

// DeclareRecordTable declares the two tables in store.
func DeclareRecordTable(store *table.Store, headsName, tailsName string) RecordTable {
	return RecordTable{Heads: store.NewTable(headsName, IDSize, recordHeadSize).PartitionBy(0), tails: store.NewBlobTable(tailsName, IDSize).PartitionBy(0)}
}

// PutRecord stores flags and body under key.
func (t *RecordTable) PutRecord(key []byte, flags byte, body []byte) {
	head := [recordHeadSize]byte{flags}
	if tail := body[copy(head[1:], body):]; len(tail) > 0 {
		head[0] |= flagHasTail
		t.useTails().Put(key, tail)
	} else {
		t.maybeDeleteTail(key)
	}
	t.Heads.Put(key, head[:])
}

// maybeDeleteTail asks the head, which the caller has brought into the cache.
func (t *RecordTable) maybeDeleteTail(key []byte) {
	if head, found := t.Heads.Get(key); found && head[0]&flagHasTail != 0 {
		t.tails.Delete(key)
	}
}

func (t *RecordTable) useTails() *table.Table {
	t.tailPrefetchCount = min(t.tailPrefetchCount+prefetchesPerTail, maxTailPrefetchCount)
	return t.tails
}

// ReplaceFlags changes only the flags of the record under key, whose head is head.
func (t *RecordTable) ReplaceFlags(key, head []byte, flags byte) {
	changed := [recordHeadSize]byte(head)
	changed[0] = flags | head[0]&flagHasTail
	t.Heads.Put(key, changed[:])
}

// GetFlags returns the flags in head.
func GetFlags(head []byte) byte { return head[0] &^ flagHasTail }

// AppendBody appends the body, and possibly padding, of the record under key, whose head is head.
func (t *RecordTable) AppendBody(buffer, key, head []byte) []byte {
	buffer = append(buffer, head[1:]...)
	if head[0]&flagHasTail != 0 {
		tail, _ := t.useTails().Get(key)
		buffer = append(buffer, tail...)
	}
	return buffer
}

// DeleteRecord deletes any record under key.
func (t *RecordTable) DeleteRecord(key []byte) {
	t.maybeDeleteTail(key)
	t.Heads.Delete(key)
}

// GetTailSize returns the bytes of the record under key that its head does not hold.
func (t *RecordTable) GetTailSize(key []byte) int {
	tail, _ := t.tails.Get(key)
	return len(tail)
}

// PrefetchRecord is table.Table.Prefetch for both parts.
func (t *RecordTable) PrefetchRecord(key []byte) {
	t.Heads.Prefetch(key)
	if t.tailPrefetchCount > 0 {
		t.tailPrefetchCount--
		t.tails.Prefetch(key)
	}
}

package state

import (
	"github.com/tevora-clearing/tessera/internal/replica/table"
)

const (
	// recordHeadSize fits a confirmed ACTIVE receipt with one issuer.
	recordHeadSize = 88
	// flagHasTail is the one bit of a record's flags that a RecordTable uses itself.
	flagHasTail byte = 1 << 2
	// minPrefetchedTails is the size below which the index of the tails stays in the cache.
	minPrefetchedTails = 1024
)

// RecordTable maps a receipt ID to a byte of flags and a body. The rest of a long body is in a second
// table, so that the head never moves and a resumed scan visits every record that stays.
type RecordTable struct {
	// Heads holds the flags, and the start of the body with zero padding.
	Heads *table.Table
	tails *table.Table
}

// DeclareRecordTable declares the two tables in store.
func DeclareRecordTable(store *table.Store, headsName, tailsName string) RecordTable {
	return RecordTable{store.NewTable(headsName, IDSize, recordHeadSize).PartitionBy(0), store.NewBlobTable(tailsName, IDSize).PartitionBy(0)}
}

// PutRecord stores flags and body under key.
func (t *RecordTable) PutRecord(key []byte, flags byte, body []byte) {
	head := [recordHeadSize]byte{flags}
	if tail := body[copy(head[1:], body):]; len(tail) > 0 {
		head[0] |= flagHasTail
		t.tails.Put(key, tail)
	} else {
		t.tails.Delete(key)
	}
	t.Heads.Put(key, head[:])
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
		tail, _ := t.tails.Get(key)
		buffer = append(buffer, tail...)
	}
	return buffer
}

// DeleteRecord deletes any record under key.
func (t *RecordTable) DeleteRecord(key []byte) {
	t.Heads.Delete(key)
	t.tails.Delete(key)
}

// GetTailSize returns the bytes of the record under key that its head does not hold.
func (t *RecordTable) GetTailSize(key []byte) int {
	tail, _ := t.tails.Get(key)
	return len(tail)
}

// PrefetchRecord is table.Table.Prefetch for both parts.
func (t *RecordTable) PrefetchRecord(key []byte) {
	t.Heads.Prefetch(key)
	if t.tails.Len() >= minPrefetchedTails {
		t.tails.Prefetch(key)
	}
}

// PrefetchAbsentRecord is PrefetchRecord for a key that is probably absent.
func (t *RecordTable) PrefetchAbsentRecord(key []byte) {
	t.Heads.PrefetchAbsent(key)
	if t.tails.Len() >= minPrefetchedTails {
		t.tails.PrefetchAbsent(key)
	}
}

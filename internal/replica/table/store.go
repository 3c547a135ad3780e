// Package table holds replicated state in pointer-free hash tables,
// with transactions, a digest of each transaction's writes, and snapshots.
//
// The position of every record is a function of the committed writes alone, so
// scans and snapshots are identical on all replicas. Only the hash indexes are
// local: they are randomly seeded, and no result depends on them.
package table

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// writeBufferSize is how many bytes of encoded writes are hashed in one call.
const writeBufferSize = 2 << 10

// Options configures a Store.
type Options struct {
	// Overflow receives spilled records and must be empty. If it is nil, they
	// stay in a map in memory.
	Overflow Overflow
}

// Store is a set of tables that change in one transaction. It is not
// safe for concurrent use; a Snapshot or Restorer may run on another goroutine.
type Store struct {
	tables     []*Table
	memory     *arena
	hasher     keyHasher
	generation uint64
	err        error
	// prefetchedTables holds the tables that have queued prefetches.
	prefetchedTables []*Table

	overflow      Overflow
	namespace     uint32 // prefix of the current contents' keys in overflow
	lastNamespace uint32

	isOpen      bool
	undo        undoLog
	writeHash   xxhash.Digest
	writeBuffer []byte
	slotBuffer  []byte
	keyBuffer   []byte
}

// NewStore returns a Store without tables. Every replica must declare the same
// tables in the same order, before it takes or restores a snapshot.
func NewStore(options Options) *Store {
	if options.Overflow == nil {
		options.Overflow = &memoryOverflow{}
	}
	return &Store{memory: newArena(), hasher: newKeyHasher(), overflow: options.Overflow}
}

// Begin opens a transaction. Every write needs one.
func (s *Store) Begin() {
	s.requireTransaction("Begin", false)
	s.isOpen = true
	s.writeHash.Reset()
	s.writeBuffer = s.writeBuffer[:0]
}

// WriteDigest returns a zero-padded 64-bit checksum of the writes since Begin. It
// detects a replica that diverged by accident, and proves nothing to anyone else.
// If it returns an error (see Err), the transaction may have missed records.
func (s *Store) WriteDigest() (digest [32]byte, err error) {
	s.flushWrites()
	s.writeHash.Sum(digest[:0])
	return digest, s.err
}

// Commit closes the transaction, keeps its writes and spills the tables that
// exceed their memory limit. It returns Err.
func (s *Store) Commit() error {
	s.requireTransaction("Commit", true)
	var batch overflowBatch
	for _, saved := range s.undo.tables {
		saved.table.spillRecords(&batch)
	}
	s.recordError(batch.flushTo(s.overflow))
	s.undo.discardEntries()
	s.isOpen = false
	return s.err
}

// Rollback closes the transaction and reverts its writes exactly.
func (s *Store) Rollback() {
	s.requireTransaction("Rollback", true)
	s.undo.revertEntries(s.tables, s.memory)
	s.isOpen = false
	s.generation++
}

// Generation changes on each Rollback and Install. Caches of the store's
// contents are valid for one generation.
func (s *Store) Generation() uint64 { return s.generation }

// Err returns the first error of the Overflow. After one, reads may have missed
// spilled records, so the caller must discard their results and stop.
func (s *Store) Err() error { return s.err }

// SizeBytes returns the approximate size of a snapshot, equal on all replicas.
func (s *Store) SizeBytes() int64 {
	var size int64
	for _, t := range s.tables {
		size += t.spilledBytes
		for class := range t.slabs {
			size += int64(t.slabs[class].slotCount) * int64(t.slabs[class].slotSize)
		}
	}
	return size
}

// Close empties the store. Its memory outside the Go heap is freed once every
// Snapshot is released.
func (s *Store) Close() {
	s.undo.discardEntries()
	s.replaceContents(make([]contents, len(s.tables)), newArena())
}

func (s *Store) replaceContents(replacements []contents, memory *arena) {
	for index, t := range s.tables {
		t.contents = replacements[index]
	}
	s.memory.dropReference()
	s.memory, s.prefetchedTables = memory, nil
	s.generation++
}

func (s *Store) requireTransaction(operation string, expected bool) {
	if s.isOpen != expected {
		panic(fmt.Sprintf("table: %s: transaction open is %t, expected %t", operation, s.isOpen, expected))
	}
}

func (s *Store) recordError(err error) {
	if err != nil && s.err == nil {
		s.err = fmt.Errorf("table overflow: %w", err)
	}
}

// Operation codes in the write digest.
const (
	operationPut = iota
	operationDelete
)

func (s *Store) hashWrite(tableID uint32, operation uint64, key, value []byte) {
	buffer := binary.AppendUvarint(s.writeBuffer, uint64(tableID)<<1|operation)
	s.writeBuffer = codec.AppendBytes(append(buffer, key...), value)
	if len(s.writeBuffer) >= writeBufferSize {
		s.flushWrites()
	}
}

func (s *Store) flushWrites() {
	_, _ = s.writeHash.Write(s.writeBuffer) // never fails
	s.writeBuffer = s.writeBuffer[:0]
}

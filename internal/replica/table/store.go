// Package table holds replicated state in pointer-free hash tables,
// with transactions, a digest of each transaction's writes, and incremental checkpoints.
//
// The position of every record is a function of the committed writes alone, so
// scans and checkpoints are identical on all replicas. Only the hash indexes are
// local: they are randomly seeded, and no result depends on them.
package table

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Options configures a Store.
type Options struct {
	// Overflow receives spilled records and must be empty. If it is nil, they
	// stay in a map in memory.
	Overflow Overflow
	// Version1Names lists the tables of format version 1, in its order.
	Version1Names []string
	// HandleError, unless nil, gets the error of Err before the failed call returns.
	HandleError func(err error)
}

// Store is a set of tables that change in one transaction. It is not
// safe for concurrent use; a Checkpoint or Restorer may run on another goroutine.
type Store struct {
	tables     []*Table
	options    Options
	hasher     keyHasher
	generation uint64
	err        error
	// prefetchedTables holds the tables that have queued prefetches.
	prefetchedTables, prefetchedColdTables []*Table
	// initialMemory is the arena that tables get when they are declared.
	initialMemory *arena

	// sequence counts the checkpoints since genesis.
	sequence    uint64
	checkpoints []*Checkpoint // not complete, oldest first
	stored      *fileSet

	overflow      Overflow
	namespace     uint32 // prefix of the current contents' keys in overflow
	lastNamespace uint32

	isOpen            bool
	hasVersion1Digest bool
	undo              undoLog // of the open transaction
	writeHash         xxhash.Digest
	writeBuffer       []byte
	keyBuffer         []byte

	// savepoints are the finished transactions that are not committed, oldest first.
	savepoints   []undoLog
	spareUndoLog undoLog
}

// NewStore returns a Store without tables. They must all be declared before the first
// restore. Their order, and any table that is never written, affects no write digest.
func NewStore(options Options) *Store {
	if options.Overflow == nil {
		options.Overflow = &memoryOverflow{}
	}
	return &Store{options: options, initialMemory: &arena{}, stored: newFileSet(), hasher: newKeyHasher(), overflow: options.Overflow}
}

// Begin opens a transaction, which sees the writes of all savepoints. Every write needs one.
func (s *Store) Begin() {
	s.requireTransaction("Begin", false)
	s.isOpen, s.hasVersion1Digest = true, false
	s.reuseUndoLog()
	s.writeHash.Reset()
	s.writeBuffer = s.writeBuffer[:0]
}

// WriteDigest returns a zero-padded 64-bit checksum of the writes since Begin: their
// table names, keys and values, but not where the records are kept. It
// detects a replica that diverged by accident, and proves nothing to anyone else.
// If it returns an error (see Err), the transaction may have missed records.
func (s *Store) WriteDigest() (digest [32]byte, err error) {
	s.flushWrites()
	s.writeHash.Sum(digest[:0])
	return digest, s.err
}

// Finish closes the transaction as a savepoint, which awaits Commit or Rollback.
// It spills the tables that exceed their memory limit, and returns Err.
func (s *Store) Finish() error {
	s.requireTransaction("Finish", true)
	var batch overflowBatch
	for _, saved := range s.undo.tables {
		saved.table.spillRecords(&batch)
	}
	s.recordError(batch.flushTo(s.overflow))
	s.savepoints = append(s.savepoints, s.closeTransaction())
	return s.err
}

// Commit makes the oldest savepoint final. Without one, it first finishes the open transaction. It returns Err.
func (s *Store) Commit() error {
	if len(s.savepoints) == 0 {
		_ = s.Finish() // s.err keeps the error.
	}
	oldest := s.savepoints[0]
	s.savepoints = slices.Delete(s.savepoints, 0, 1)
	for _, change := range oldest.spills {
		change.table.markSpilledKeyChanged(change.key)
	}
	s.recycleUndoLog(oldest)
	return s.err
}

// Rollback exactly reverts the open transaction, or else the newest savepoint.
func (s *Store) Rollback() {
	var newest undoLog
	if last := len(s.savepoints) - 1; s.isOpen || last < 0 {
		s.requireTransaction("Rollback", true)
		newest = s.closeTransaction()
	} else {
		newest = s.savepoints[last]
		s.savepoints = slices.Delete(s.savepoints, last, last+1)
	}
	var batch overflowBatch
	newest.revertSpills(&batch)
	s.recordError(batch.flushTo(s.overflow))
	newest.revertEntries(s.tables)
	s.recycleUndoLog(newest)
	s.generation++
}

// InvalidateCaches follows the writes of one of several users that share tables.
func (s *Store) InvalidateCaches() { s.generation++ }

// Generation changes on each Rollback, Install and InvalidateCaches. Caches of the store's
// contents are valid for one generation.
func (s *Store) Generation() uint64 { return s.generation }

// Err returns the first error of the Overflow or a cold file. After one, reads may have missed
// records, so the caller must discard their results and stop.
func (s *Store) Err() error { return s.err }

// SizeBytes returns the size of all records but the cold ones, equal on all replicas.
func (s *Store) SizeBytes() int64 {
	var size int64
	for _, t := range s.tables {
		size += t.spilledBytes
		for class := range t.slabs {
			size += int64(t.slabs[class].getSizeBytes())
		}
	}
	return size
}

// Close empties the store. No Checkpoint may be in WriteFiles.
func (s *Store) Close() {
	s.closeTransaction()
	s.savepoints, s.spareUndoLog = nil, undoLog{}
	s.replaceContents(s.makeEmptyContents(), newFileSet(), 0)
}

func (s *Store) makeEmptyContents() []contents {
	empty, commonMemory := make([]contents, len(s.tables)), &arena{}
	for index, t := range s.tables {
		empty[index].memory = commonMemory
		if t.hasOwnArena {
			empty[index].memory = &arena{}
		}
		empty[index].memory.addReference()
	}
	return empty
}

func (s *Store) replaceContents(replacements []contents, stored *fileSet, sequence uint64) {
	for _, incomplete := range s.checkpoints {
		incomplete.releaseResources()
	}
	s.stored.releaseFiles()
	s.checkpoints, s.stored, s.sequence, s.prefetchedTables = nil, stored, sequence, nil
	for index, t := range s.tables {
		t.memory.dropReference()
		t.contents = replacements[index]
		if t.cold != nil {
			t.cold.frozen = nil
			t.adoptColdFiles(nil)
		}
	}
	s.generation++
}

func (s *Store) requireTransaction(operation string, expected bool) {
	if s.isOpen != expected {
		panic(fmt.Sprintf("table: %s: transaction open is %t, expected %t", operation, s.isOpen, expected))
	}
}

// requireCommitted panics if the tables hold writes that may be reverted.
func (s *Store) requireCommitted(operation string) {
	s.requireTransaction(operation, false)
	if len(s.savepoints) > 0 {
		panic(fmt.Sprintf("table: %s: savepoint count is %d, expected 0", operation, len(s.savepoints)))
	}
}

func (s *Store) recordError(err error) {
	if err != nil {
		s.adoptError(fmt.Errorf("table records on disk: %w", err))
	}
}

// adoptError takes the Err of a partition or a writer, which may be nil.
func (s *Store) adoptError(err error) {
	if err == nil || s.err != nil {
		return
	}
	s.err = err
	if s.options.HandleError != nil {
		s.options.HandleError(s.err)
	}
}

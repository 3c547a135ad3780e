package main

import (
	"encoding/binary"
	"errors"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tevora-clearing/tessera/internal/replica/clock"
	"github.com/tevora-clearing/tessera/internal/replica/eventloop"
	"github.com/tevora-clearing/tessera/internal/replica/statesync"
	"github.com/tevora-clearing/tessera/internal/replica/storage"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/proof"
)

// These sizes are those of package ledger.
const (
	idSize         = 16
	digestSize     = 32
	tombstoneSize  = 10
	receiptSize    = 88
	hotRecordBytes = 3 << 20
)

// state is an open data directory and its tables.
type state struct {
	store                          *storage.Store
	tables                         *table.Store
	tombstones, receipts, registry *table.Table
	costs                          checkpointCosts
	// writeResult is nil unless a checkpoint is being written, which also updates costs.
	writeResult chan error
}

// checkpointCosts sums the checkpoints since it was last reset.
type checkpointCosts struct {
	writtenBytes                         int64
	captureTime, writeTime, maxWriteTime time.Duration
}

type countingFS struct {
	storage.FS
	writtenBytes *int64
}

type countingFile struct {
	storage.File
	writtenBytes *int64
}

func (c countingFS) Open(name string, mode storage.OpenMode) (storage.File, error) {
	file, err := c.FS.Open(name, mode)
	return countingFile{file, c.writtenBytes}, err
}

func (c countingFile) WriteAt(data []byte, offset int64) (int, error) {
	*c.writtenBytes += int64(len(data))
	return c.File.WriteAt(data, offset)
}

// parallelHost is the part of a replica's host that a restore uses.
type parallelHost struct{ eventloop.Host }

func (parallelHost) RunParallel(count int, work func(index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { work(index) })
	}
	group.Wait()
}

// openState loads the latest snapshot, as the start of a replica does.
func openState(directory string) (_ *state, err error) {
	s := &state{tables: table.NewStore(table.Options{})}
	s.tombstones = s.tables.NewTable("tombstones", idSize, tombstoneSize).MoveToColdFilesAbove(hotRecordBytes)
	s.receipts, s.registry = s.tables.NewTable("receipts", idSize, receiptSize), s.tables.NewTable("registry_entries", idSize, receiptSize)
	s.store, err = storage.Open(countingFS{storage.NewDirectoryFS(directory), &s.costs.writtenBytes}, storage.Options{})
	if err != nil || s.store.SnapshotHeight() == 0 {
		return s, err
	}
	restorer := s.tables.NewRestorer()
	defer restorer.Abort()
	_, err = statesync.RestoreSnapshot(eventloop.New(proof.ReplicaID{}, parallelHost{}, nil, clock.Reading{}), s.store, s.store.SnapshotHeight(), restorer)
	if err != nil {
		return nil, err
	}
	return s, s.tables.Install(restorer)
}

func (s *state) Close() error {
	s.tables.Close()
	return s.store.Close()
}

// commitAndCheckpoint runs write in a transaction, and starts to store a checkpoint in the background.
func (s *state) commitAndCheckpoint(write func()) error {
	s.tables.Begin()
	write()
	if err := errors.Join(s.tables.Commit(), s.waitForCheckpoint()); err != nil {
		return err
	}
	startTime := time.Now()
	checkpoint := s.tables.Checkpoint()
	s.costs.captureTime += time.Since(startTime)
	s.writeResult = make(chan error)
	go func() { s.writeResult <- s.writeCheckpoint(checkpoint) }()
	return nil
}

func (s *state) waitForCheckpoint() error {
	if s.writeResult == nil {
		return nil
	}
	err := <-s.writeResult
	s.writeResult = nil
	if err == nil {
		s.tables.CompleteCheckpoint()
	}
	return err
}

func (s *state) writeCheckpoint(checkpoint *table.Checkpoint) error {
	startTime := time.Now()
	root, files, err := checkpoint.WriteFiles(s.store.CreateDataFile)
	if err != nil {
		return err
	}
	file, err := s.store.CreateSnapshot(storagetypes.Entry{Height: s.store.SnapshotHeight() + 1}, nil)
	if err != nil {
		return err
	}
	err = errors.Join(file.AppendChunk(root), file.Commit(files), file.Close())
	s.costs.writeTime += time.Since(startTime)
	s.costs.maxWriteTime = max(s.costs.maxWriteTime, time.Since(startTime))
	return err
}

// prefetchTombstones prefetches the IDs from start up to end, as the execution of a block does.
func (s *state) prefetchTombstones(start, end int) {
	var id [idSize]byte
	for number := start; number < end; number++ {
		s.tombstones.PrefetchAbsent(fillPseudorandom(id[:], number))
	}
	s.tables.FinishPrefetches()
}

// fillPseudorandom fills buffer with incompressible bytes that depend only on number, and returns it.
func fillPseudorandom(buffer []byte, number int) []byte {
	for offset := 0; offset < len(buffer); offset += 8 {
		word := buffer[offset:][:8]
		binary.BigEndian.PutUint64(word, uint64(number)<<8|uint64(offset))
		binary.BigEndian.PutUint64(word, xxhash.Sum64(word))
	}
	return buffer
}

func (s *state) addTombstone(number int) {
	var record [digestSize]byte
	fillPseudorandom(record[:], number)
	s.tombstones.Put(record[:idSize], record[idSize:][:tombstoneSize])
}

// addReceipt makes the ID, the owner and 8 more bytes incompressible, as in a receipt that has moved.
func (s *state) addReceipt(number int) {
	var record [idSize + receiptSize]byte
	fillPseudorandom(record[:idSize+digestSize+8], number)
	s.receipts.Put(record[:idSize], record[idSize:])
	fillPseudorandom(record[:idSize+digestSize+8], -number) // The entry is that of a receipt at another ledger.
	s.registry.Put(record[:idSize], record[idSize:])
}

func (s *state) consumeReceipt(number int) {
	var key [idSize]byte
	s.receipts.Delete(fillPseudorandom(key[:], number))
	s.registry.Delete(fillPseudorandom(key[:], -number))
	s.addTombstone(number)
}

package table

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

// This file has the writer of release b3ceb6e. It makes the input of the reader's tests, and shows the position of every record.

// ErrSnapshotReleased is returned when a Snapshot is used after its release.
var ErrSnapshotReleased = errors.New("snapshot is already released")

// listVersion1Tables returns the tables that format version 1 knows, followed by any others that have records.
func (s *Store) listVersion1Tables() []*Table {
	tables := slices.DeleteFunc(slices.Clone(s.tables), func(t *Table) bool {
		return int(t.version1ID) >= len(s.options.Version1Names) && t.isEmpty()
	})
	slices.SortFunc(tables, func(first, second *Table) int { return int(first.version1ID) - int(second.version1ID) })
	return tables
}

// Snapshot is all committed contents of a Store at one time, in format version 1.
// It may be used from any goroutine while the store changes.
type Snapshot struct {
	isConsumed atomic.Bool
	header     []byte
	tableIDs   []uint32        // in the header's order
	captures   [][]pageCapture // by slab
	arenas     []*arena
	spilled    overflowView
}

// Snapshot captures the store in time proportional to its page count. No transaction may be
// open, and the store must not have had a Checkpoint. The caller must call WriteChunks or Release.
func (s *Store) Snapshot() *Snapshot {
	s.requireTransaction("Snapshot", false)
	if s.sequence > 0 {
		panic("table: Snapshot after a Checkpoint would omit the cold records")
	}
	snapshot, tables := &Snapshot{spilled: s.newOverflowView()}, s.listVersion1Tables()
	header := codec.AppendCount([]byte{formatVersion1}, len(tables))
	for _, t := range tables {
		t.memory.addReference()
		snapshot.arenas, snapshot.tableIDs = append(snapshot.arenas, t.memory), append(snapshot.tableIDs, t.id)
		header = codec.AppendBytes(header, t.appendDeclaration(nil))
		header = append(header, 0) // reserved
		header = t.appendSlabHeaders(codec.AppendCount(header, t.spilledCount))
		for class := range t.countUsedClasses() {
			snapshot.captures = append(snapshot.captures, t.slabs[class].capturePages())
		}
	}
	snapshot.header = header
	return snapshot
}

func (s *slab) capturePages() []pageCapture {
	captures := make([]pageCapture, s.countUsedPages())
	for index := range captures {
		s.pages[index].addCapture(&captures[index], s.getUsedSize(index))
	}
	return captures
}

// WriteChunks passes each chunk to write, which must not retain it, and then
// releases the snapshot. The chunks are byte-identical on all replicas.
func (s *Snapshot) WriteChunks(write func(chunk []byte) error) error {
	wasConsumed := s.isConsumed.Swap(true)
	if wasConsumed {
		return ErrSnapshotReleased
	}
	defer s.releaseResources()
	output := &storagetypes.ChunkWriter{AppendChunk: write}
	err := writeFrame(output, frameHeader, func(buffer []byte) []byte { return append(buffer, s.header...) })
	for _, captures := range s.captures {
		for index := 0; index < len(captures) && err == nil; index++ {
			err = writeFrame(output, frameVersion1Page, captures[index].appendPage)
			captures[index].releasePage()
		}
	}
	for index := 0; index < len(s.tableIDs) && err == nil; index++ {
		err = s.spilled.scanTable(s.tableIDs[index], func(key, value []byte) error {
			return writeFrame(output, frameVersion1Spilled, func(buffer []byte) []byte {
				return append(append(codec.AppendCount(buffer, index), key...), value...)
			})
		})
	}
	if err != nil {
		return err
	}
	return output.Flush()
}

// Release discards the snapshot. It has no effect once WriteChunks has started.
func (s *Snapshot) Release() {
	wasConsumed := s.isConsumed.Swap(true)
	if !wasConsumed {
		s.releaseResources()
	}
}

func (s *Snapshot) releaseResources() {
	for _, captures := range s.captures {
		for index := range captures {
			captures[index].releasePage()
		}
	}
	s.spilled.release()
	for _, memory := range s.arenas {
		memory.dropReference()
	}
}

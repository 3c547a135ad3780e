package table

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tevora-clearing/tessera/internal/common/codec"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table/cold"
)

// formatVersion is that of a checkpoint. It identifies tables by name.
const formatVersion = 2

// fileSet holds the files of the last written checkpoint. Each one's WriteFiles updates it.
type fileSet struct {
	// increments and spillFiles are applied in order.
	increments, spillFiles []storagetypes.DataFile
	trees                  map[uint32]*cold.Tree // by table ID
}

func newFileSet() *fileSet { return &fileSet{trees: map[uint32]*cold.Tree{}} }

func (f *fileSet) getTree(layout *schema) *cold.Tree {
	if f.trees[layout.id] == nil {
		f.trees[layout.id] = &cold.Tree{Layout: layout.getColdLayout()}
	}
	return f.trees[layout.id]
}

func (f *fileSet) releaseFiles() {
	storagetypes.ReleaseFiles(slices.Concat(f.increments, f.spillFiles))
	for _, tree := range f.trees {
		closeRuns(tree.ListRuns())
	}
}

// Checkpoint is what has changed in a Store since the previous one. It is stored as a small root
// and a list of immutable files, most of which earlier checkpoints wrote. Stores that take
// checkpoints after the same transactions have identical roots and files, restored or not.
//
// Checkpoints must be written and completed one at a time, in order. None can be skipped.
type Checkpoint struct {
	sequence  uint64
	stored    *fileSet
	tables    []tableCheckpoint // by name
	increment increment
	spilled   overflowView
}

// tableCheckpoint is the part of a Checkpoint for one table.
type tableCheckpoint struct {
	table    *Table // WriteFiles uses only its schema.
	header   []byte // nil if the root omits the table
	counters counters

	changedSpilledKeys map[string]struct{}
	frozen             *frozenRecords
	replacedRuns       []*cold.Run
	// unusedPages return to memory once no earlier checkpoint can read them.
	unusedPages []page
	memory      *arena
}

// Checkpoint captures the changes in time proportional to the store's page count. No
// transaction or savepoint may be open. Install and Close discard the checkpoints that are not complete.
func (s *Store) Checkpoint() *Checkpoint {
	s.requireCommitted("Checkpoint")
	s.FinishPrefetches() // They refer to indexes that may be replaced.
	s.sequence++
	c := &Checkpoint{sequence: s.sequence, stored: s.stored, spilled: s.newOverflowView()}
	tables := slices.SortedFunc(slices.Values(s.tables), func(first, second *Table) int { return strings.Compare(first.name, second.name) })
	for _, t := range tables {
		c.tables = append(c.tables, t.beginCheckpoint())
	}
	c.increment = captureIncrement(tables, s.sequence)
	s.checkpoints = append(s.checkpoints, c)
	return c
}

func (t *Table) beginCheckpoint() tableCheckpoint {
	c := tableCheckpoint{table: t, frozen: t.maybeFreezeRecords()}
	c.unusedPages = t.shrinkContents(t.store.sequence)
	c.counters, c.memory = t.counters, t.memory
	c.changedSpilledKeys, t.changedSpilledKeys = t.changedSpilledKeys, nil
	if t.isEmpty() && t.cold == nil {
		return c
	}
	c.header = codec.AppendBytes(nil, t.appendDeclaration(nil))
	for _, count := range []int{t.spilledCount, int(t.spilledBytes), t.coldCount} {
		c.header = codec.AppendCount(c.header, count)
	}
	c.header = t.appendSlabHeaders(c.header)
	for _, source := range t.slabs[:t.countUsedClasses()] {
		c.header = codec.AppendCount(codec.AppendCount(c.header, int(source.liveCount)), int(source.reuseLimit))
	}
	return c
}

// SizeBytes returns about how much WriteFiles will write of the records in memory.
func (c *Checkpoint) SizeBytes() int64 { return int64(c.increment.sizeBytes) }

// HasFrozenRecords reports whether the checkpoint keeps records in memory until it is complete.
func (c *Checkpoint) HasFrozenRecords() bool {
	for index := range c.tables {
		if c.tables[index].frozen != nil {
			return true
		}
	}
	return false
}

// WriteIncrement does the part of WriteFiles that frees the captured pages. It is optional,
// and may run before or during the WriteFiles of earlier checkpoints.
func (c *Checkpoint) WriteIncrement(createFile storagetypes.CreateFileFunc) error {
	return c.increment.writeFile(createFile)
}

// WriteFiles writes the new files, and returns the root and all files that it needs.
// It may run on any goroutine while the store changes. An error is final for the store.
func (c *Checkpoint) WriteFiles(createFile storagetypes.CreateFileFunc) (root []byte, files []storagetypes.FileDescription, err error) {
	if err := c.WriteIncrement(createFile); err != nil {
		return nil, nil, err
	}
	c.increment.addFileTo(c.stored)
	if err := c.writeSpillFile(createFile); err != nil {
		return nil, nil, err
	}
	for index := range c.tables {
		if err := c.writeColdRecords(&c.tables[index], createFile); err != nil {
			return nil, nil, err
		}
	}
	header, storedFiles := c.encodeHeader()
	for _, file := range storedFiles {
		files = append(files, *file.Description())
	}
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(header))), header...), files, nil
}

func (c *Checkpoint) encodeHeader() (header []byte, files []storagetypes.DataFile) {
	tables := slices.DeleteFunc(slices.Clone(c.tables), func(t tableCheckpoint) bool { return t.header == nil })
	header = binary.AppendUvarint([]byte{frameHeader, formatVersion}, c.sequence)
	for _, count := range []int{len(c.stored.increments), len(c.stored.spillFiles), len(tables)} {
		header = codec.AppendCount(header, count)
	}
	files = slices.Concat(c.stored.increments, c.stored.spillFiles)
	for _, t := range tables {
		tree := c.stored.trees[t.table.id]
		header = codec.AppendBool(append(header, t.header...), tree != nil)
		if tree != nil {
			header, files = tree.AppendTo(header), tree.AppendFiles(files)
		}
	}
	return header, files
}

// CompleteCheckpoint follows the successful WriteFiles of the oldest incomplete checkpoint. It
// frees the memory that the files have made unnecessary. A transaction may be open.
func (s *Store) CompleteCheckpoint() {
	c := s.checkpoints[0]
	s.checkpoints = slices.Delete(s.checkpoints, 0, 1)
	for _, t := range c.tables {
		if t.table.cold != nil {
			t.table.adoptColdFiles(t.frozen)
		}
	}
	c.releaseResources()
}

func (c *Checkpoint) releaseResources() {
	c.spilled.release()
	if c.increment.file != nil {
		c.increment.file.Release()
	}
	for _, t := range c.tables {
		for _, unused := range t.unusedPages {
			t.memory.releaseBytes(unused.data)
		}
		if t.frozen != nil {
			t.frozen.records.memory.dropReference()
			t.frozen.deletions.memory.dropReference()
		}
		closeRuns(t.replacedRuns)
	}
}

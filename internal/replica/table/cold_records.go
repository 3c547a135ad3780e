package table

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/internal/replica/table/cold"
)

const (
	// coldNodeFactor is the size of a full node of cold files, relative to the table's limit.
	coldNodeFactor = 32
	// Records that were fetched back show a working set, which each freeze would move to the files again. So each byte of
	// deletions raises the table's limit by deletionLimitFactor bytes, up to maxLimitFactor times the limit (journal/partitions.md).
	deletionLimitFactor = 8
	maxLimitFactor      = 8
	// maxColdRecordSize keeps many records in each block of a cold file.
	maxColdRecordSize = 256
)

// coldRecords holds the records that checkpoints have taken out of a table. The table's
// own records and deletions hide them, and later frozen records hide earlier ones and the tree's.
type coldRecords struct {
	// deletions has the keys of cold records that were replaced or deleted. It is not in the write digest.
	deletions *Table
	frozen    []*frozenRecords // oldest first
	tree      cold.Tree

	// The result of the last lookup in tree, since a Delete usually follows a Get.
	lastKey, lastValue []byte
	wasLastFound       bool

	buffer     cold.BlockBuffer
	queuedKeys []byte // for FinishPrefetches
}

// frozenRecords are read-only contents that wait for a checkpoint to write them to the tree.
type frozenRecords struct{ records, deletions contents }

// MoveToColdFilesAbove makes a Checkpoint move all records to immutable files, once they occupy
// memoryBytes, or a multiple if cold records are replaced often. Later checkpoints do not write them again, a start does not load them, and scans
// omit them. It is for permanent records of a small, fixed size. From the first checkpoint on it
// replaces SpillAbove. Replicas need equal limits for equal checkpoints. It returns t.
func (t *Table) MoveToColdFilesAbove(memoryBytes int) *Table {
	if t.valueSize == variableSize || t.keySize+t.valueSize > maxColdRecordSize {
		panic(fmt.Sprintf("table %s: cold records need a fixed size of at most %d bytes", t.name, maxColdRecordSize))
	}
	t.setLimit(&t.coldLimit, memoryBytes)
	if t.cold != nil {
		return t
	}
	t.cold = &coldRecords{deletions: t.store.NewTable(t.name+".deletions", t.keySize, 0)}
	for _, freezable := range []*Table{t, t.cold.deletions} {
		freezable.memory.dropReference()
		freezable.memory, freezable.hasOwnArena = newArena(), true
	}
	return t
}

func (s *schema) getColdLayout() cold.Layout {
	return cold.Layout{KeySize: s.keySize, ValueSize: s.valueSize}
}

func (t *Table) getCold(keyHash uint64, key []byte) ([]byte, bool) {
	deletions := t.cold.deletions
	if deletions.hasResident(&deletions.schema, keyHash, key) {
		return nil, false
	}
	for _, frozen := range slices.Backward(t.cold.frozen) {
		if _, slot := frozen.records.findSlot(&t.schema, keyHash, key); slot != nil {
			return t.getValue(slot), true
		}
		value, found := t.readOverflow(&frozen.records, keyHash, key)
		if found || frozen.deletions.hasResident(&deletions.schema, keyHash, key) {
			return value, found
		}
	}
	if !bytes.Equal(key, t.cold.lastKey) {
		t.cold.lastKey = append(t.cold.lastKey[:0], key...)
		value, found, err := t.cold.tree.Get(t.cold.lastKey, &t.cold.buffer)
		t.store.recordError(err)
		t.cold.lastValue, t.cold.wasLastFound = bytes.Clone(value), found
	}
	if !t.cold.wasLastFound {
		return nil, false
	}
	return t.cold.lastValue, true
}

func (c *coldRecords) setTree(tree *cold.Tree) { c.tree, c.lastKey = *tree, c.lastKey[:0] }

// deleteCold hides a cold record, and reports whether key had one.
func (t *Table) deleteCold(keyHash uint64, key []byte, isKnownPresent bool) bool {
	found := isKnownPresent
	if !found {
		_, found = t.getCold(keyHash, key)
	}
	if found {
		deletions := t.cold.deletions
		deletions.beginWrite()
		deletions.insertRecord(keyHash, 0, deletions.appendRecord(t.cold.buffer[:0], key, nil))
		t.coldCount--
	}
	return found
}

// queueColdPrefetch starts with what can hide a cold record of key.
func (t *Table) queueColdPrefetch(key []byte) {
	switch len(t.cold.queuedKeys) {
	case 0:
		t.store.prefetchedColdTables = append(t.store.prefetchedColdTables, t)
	case maxQueuedPrefetches * t.keySize:
		t.prefetchColdBlocks()
	}
	t.cold.queuedKeys = append(t.cold.queuedKeys, key...)
	t.cold.deletions.PrefetchAbsentNow(key)
	for _, frozen := range t.cold.frozen {
		if frozen.records.residentCount > 0 {
			frozen.records.index.prefetchBuckets(makeIndexEntry(t.hashKey(key), 0))
		}
	}
}

// prefetchColdBlocks omits the keys that the memory decides. It loads the filters of all others before it tests any.
func (t *Table) prefetchColdBlocks() {
	deletions, coldKeys := t.cold.deletions, t.cold.queuedKeys[:0]
	for key := range slices.Chunk(t.cold.queuedKeys, t.keySize) {
		if keyHash := t.hashKey(key); !t.hasResident(&t.schema, keyHash, key) && !deletions.hasResident(&deletions.schema, keyHash, key) {
			t.cold.tree.VisitFilterLines(key, PrefetchBytes)
			coldKeys = append(coldKeys, key...)
		}
	}
	for key := range slices.Chunk(coldKeys, t.keySize) {
		t.cold.tree.PrefetchBlock(key)
	}
	t.cold.queuedKeys = t.cold.queuedKeys[:0]
}

func (t *Table) hasReachedColdLimit() bool {
	deletionBytes := t.cold.deletions.residentBytes
	return t.residentBytes+deletionBytes >= min(t.coldLimit+deletionLimitFactor*deletionBytes, maxLimitFactor*t.coldLimit)
}

// maybeFreezeRecords takes all records out of a table that has reached its limit, in constant time.
func (t *Table) maybeFreezeRecords() *frozenRecords {
	if t.cold == nil || !t.hasReachedColdLimit() && t.spilledCount == 0 {
		return nil
	}
	frozen := &frozenRecords{t.contents, t.cold.deletions.contents}
	t.contents = contents{memory: newArena(), counters: counters{coldCount: t.Len()}}
	t.cold.deletions.contents = contents{memory: newArena()}
	t.cold.frozen = append(t.cold.frozen, frozen)
	return frozen
}

func (c *Checkpoint) writeColdRecords(t *tableCheckpoint, createFile storagetypes.CreateFileFunc) error {
	layout := &t.table.schema
	if layout.coldLimit == 0 {
		return nil
	}
	update := &cold.Update{Tree: c.stored.getTree(layout), CreateFile: createFile, MaxNodeBytes: coldNodeFactor * int(layout.coldLimit)}
	defer func() { t.replacedRuns = update.Replaced }()
	if t.frozen != nil {
		if err := c.addFrozenRecords(t.table, t.frozen, update); err != nil {
			return err
		}
	}
	return update.Flush()
}

// addFrozenRecords uses only the constant fields of t.
func (c *Checkpoint) addFrozenRecords(t *Table, frozen *frozenRecords, update *cold.Update) (err error) {
	frozen.records.scanSlots(&t.schema, 0, func(key, value []byte) bool {
		err = update.AddRecord(cold.TagLive, key, value)
		return err == nil
	})
	frozen.deletions.scanSlots(&t.cold.deletions.schema, 0, func(key, _ []byte) bool {
		if err == nil && !frozen.records.hasResident(&t.schema, t.hashKey(key), key) {
			err = update.AddRecord(cold.TagDeleted, key, nil)
		}
		return err == nil
	})
	if err != nil || frozen.records.spilledCount == 0 {
		return err
	}
	return c.spilled.scanTable(t.id, func(key, value []byte) error { return update.AddRecord(cold.TagLive, key, value) })
}

// adoptColdFiles switches to the files of the last written checkpoint, which has added written, unless that is nil.
func (t *Table) adoptColdFiles(written *frozenRecords) {
	s := t.store
	t.cold.setTree(s.stored.getTree(&t.schema))
	if written == nil {
		return
	}
	t.cold.frozen = slices.Delete(t.cold.frozen, 0, 1)
	if written.records.spilledCount > 0 {
		s.recordError(s.overflow.DeleteRange(getTableRange(s.namespace, t.id)))
	}
}

func closeRuns(runs []*cold.Run) {
	for _, run := range runs {
		run.Close()
	}
}

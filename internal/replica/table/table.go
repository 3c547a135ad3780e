package table

import (
	"fmt"
	"sync"

	"github.com/cespare/xxhash/v2"
)

// Table maps keys of one size to values.
type Table struct {
	store *Store
	schema
	contents
	cold *coldRecords // nil without MoveToColdFilesAbove

	// buffer is set in the view of a Partition.
	buffer *writeBuffer
	// writer replaces store while a Task has the table.
	writer *Store
	// spareSlotLogs holds the buffers of the Tasks of earlier transactions.
	spareSlotLogs sync.Pool

	isWritten bool // in the open transaction
	// shadowedKeys are the spilled keys that the open transaction replaced or deleted, with their old values.
	shadowedKeys map[string][]byte
}

// contents is the part of a table that a restored snapshot replaces.
type contents struct {
	counters
	slabs       []slab // by size class
	index       hashIndex
	spillFilter bloomFilter
	queued      prefetchQueue
	memory      *arena // The contents hold one reference.
	// changedSpilledKeys have entered or left the overflow since the last checkpoint.
	changedSpilledKeys map[string]struct{}
}

type counters struct {
	residentCount int
	residentBytes int64
	spilledCount  int
	spilledBytes  int64
	coldCount     int
}

// NewTable declares a table whose values have valueSize bytes. A repeated
// declaration returns the same table, and must have the same sizes and limits.
func (s *Store) NewTable(name string, keySize, valueSize int) *Table {
	return s.addTable(schema{name: name, keySize: keySize, valueSize: valueSize, headerSize: fixedHeaderSize})
}

// NewBlobTable declares a table whose values have up to MaxValueSize bytes.
func (s *Store) NewBlobTable(name string, keySize int) *Table {
	return s.addTable(schema{
		name: name, keySize: keySize, valueSize: variableSize, headerSize: blobHeaderSize, classBits: blobClassBits,
	})
}

func (s *Store) addTable(declaration schema) *Table {
	declaration.id = uint32(len(s.tables))
	declaration.nameHash = uint32(xxhash.Sum64String(declaration.name))
	declaration.version1ID = s.findVersion1ID(&declaration)
	for _, earlier := range s.tables {
		if earlier.name == declaration.name && earlier.keySize == declaration.keySize && earlier.valueSize == declaration.valueSize {
			return earlier
		}
		if earlier.nameHash == declaration.nameHash {
			panic(fmt.Sprintf("tables %q and %q have the same name hash and different declarations", earlier.name, declaration.name))
		}
	}
	s.initialMemory.addReference()
	t := &Table{store: s, schema: declaration, contents: contents{memory: s.initialMemory}}
	s.tables = append(s.tables, t)
	return t
}

// setLimit lets no declaration change a limit, which affects the positions of records and so the order of scans.
func (t *Table) setLimit(limit *int64, memoryBytes int) {
	if *limit != 0 && *limit != int64(memoryBytes) {
		panic(fmt.Sprintf("table %s: memoryBytes is %d, an earlier declaration has %d", t.name, memoryBytes, *limit))
	}
	*limit = int64(memoryBytes)
}

// Len returns the number of records, including spilled and cold ones.
func (t *Table) Len() int { return t.residentCount + t.spilledCount + t.coldCount }

// Get returns the value of key. The caller must not modify it. It is valid until
// the next write to this table, Finish, Rollback, Install or Close.
func (t *Table) Get(key []byte) ([]byte, bool) {
	if t.buffer != nil && t.isPartitioned {
		return t.getFromView(key)
	}
	if t.Len() == 0 && len(key) == t.keySize {
		return nil, false
	}
	return t.getStored(t.hashKey(key), key)
}

func (t *Table) getStored(keyHash uint64, key []byte) ([]byte, bool) {
	if _, slot := t.findSlot(&t.schema, keyHash, key); slot != nil {
		return t.getValue(slot), true
	}
	if t.coldCount > 0 {
		return t.getCold(keyHash, key)
	}
	return t.getSpilled(keyHash, key)
}

// Put sets the value of key. It copies both.
func (t *Table) Put(key, value []byte) { t.putRecord(writePut, key, value) }

// Insert is Put for a key that has no record, so that it reads no cold file. If the key
// has one there after all, Len counts both, and a Delete may leave the older one.
func (t *Table) Insert(key, value []byte) { t.putRecord(writeInsertion, key, value) }

func (t *Table) putRecord(kind writeKind, key, value []byte) {
	if len(value) != t.valueSize && (t.valueSize != variableSize || len(value) > MaxValueSize) {
		panic(fmt.Sprintf("table %s: value has %d bytes; valueSize is %d, MaxValueSize is %d",
			t.name, len(value), t.valueSize, MaxValueSize))
	}
	if t.buffer != nil {
		t.bufferWrite(kind, key, value)
	} else {
		t.storeRecord(kind, t.hashKey(key), key, value)
	}
}

func (t *Table) storeRecord(kind writeKind, keyHash uint64, key, value []byte) {
	s := t.store
	t.beginWrite()
	record := s.hashPut(&t.schema, key, value)
	class := t.getClass(len(value))

	at, slot := t.findSlot(&t.schema, keyHash, key)
	switch oldClass, index := t.splitLocation(at); {
	case slot == nil:
		if kind == writePut || t.coldCount == 0 {
			t.deleteFromDisk(keyHash, key, false)
		}
	case oldClass == class || oldClass > class && oldClass <= t.findAvailableClass(class):
		oldSize := t.getRecordSize(slot)
		s.undo.saveChange(t, changeUpdated, makeIndexEntry(keyHash, at), slot[:oldSize])
		t.slabs[oldClass].overwriteSlot(index, record, oldSize)
		return
	default:
		t.removeRecord(makeIndexEntry(keyHash, at), slot)
	}
	t.insertRecord(keyHash, t.findAvailableClass(class), record)
}

// findAvailableClass returns the first size class from minClass on that has room for a record. A
// location has few bits for the slot, so a blob table uses larger slots once a class is full.
func (t *Table) findAvailableClass(minClass int) int {
	class := minClass
	for t.valueSize == variableSize && class < len(t.slabs) && t.slabs[class].freeLink == 0 && t.slabs[class].slotCount == t.getMaxSlotCount() {
		class++
	}
	return class
}

// Delete removes key and reports whether it was present.
func (t *Table) Delete(key []byte) bool {
	if t.buffer != nil {
		return t.deleteFromView(key)
	}
	t.beginWrite()
	if t.Len() == 0 && len(key) == t.keySize {
		return false
	}
	return t.deleteRecord(t.hashKey(key), key, false)
}

func (t *Table) deleteRecord(keyHash uint64, key []byte, isKnownPresent bool) bool {
	at, slot := t.findSlot(&t.schema, keyHash, key)
	found := slot != nil || t.deleteFromDisk(keyHash, key, isKnownPresent)
	if !found {
		return false
	}
	t.store.hashDelete(&t.schema, key)
	if slot != nil {
		t.removeRecord(makeIndexEntry(keyHash, at), slot)
	}
	return true
}

// deleteFromDisk reports whether key had a cold or spilled record. A table never has both kinds.
func (t *Table) deleteFromDisk(keyHash uint64, key []byte, isKnownPresent bool) bool {
	if t.coldCount > 0 {
		return t.deleteCold(keyHash, key, isKnownPresent)
	}
	return t.spilledCount > 0 && t.deleteSpilled(keyHash, key)
}

// Scan calls visit for the records in memory from cursor (0 at first) until visit
// returns false, and returns the cursor after the last visited record. The order
// is equal on all replicas. A record that exists throughout a resumed scan is
// visited exactly once, unless its value changes size or it spills meanwhile.
// visit may write to the table, which invalidates its arguments.
func (t *Table) Scan(cursor uint64, visit func(key, value []byte) bool) (next uint64, done bool) {
	t.requireWholeTable()
	return t.scanSlots(&t.schema, cursor, visit)
}

func (c *contents) scanSlots(layout *schema, cursor uint64, visit func(key, value []byte) bool) (next uint64, done bool) {
	for class, index := int(cursor>>32), uint32(cursor); class < len(c.slabs); class, index = class+1, 0 {
		for ; index < c.slabs[class].slotCount && c.slabs[class].liveCount > 0; index++ {
			slot := c.slabs[class].getSlot(index)
			if slot[0] == tagLive && !visit(layout.getKey(slot), layout.getValue(slot)) {
				return uint64(class)<<32 | uint64(index+1), false
			}
		}
	}
	return 0, true
}

// ScanRange visits the records in the slots from start up to end of a table with
// fixed-size values, and reports whether no slot follows. Unlike Scan, it lets
// replicas at different heights divide a scan at the same points.
func (t *Table) ScanRange(start, end uint64, visit func(key, value []byte)) (isLastRange bool) {
	t.requireWholeTable()
	if len(t.slabs) == 0 {
		return true
	}
	slotCount := uint64(t.slabs[0].slotCount)
	for index := start; index < min(end, slotCount); index++ {
		if slot := t.slabs[0].getSlot(uint32(index)); slot[0] == tagLive {
			visit(t.getKey(slot), t.getValue(slot))
		}
	}
	return end >= slotCount
}

func (t *Table) hashKey(key []byte) uint64 {
	if len(key) != t.keySize {
		panic(fmt.Sprintf("table %s: key has %d bytes, expected %d", t.name, len(key), t.keySize))
	}
	return t.store.hasher.hashKey(key)
}

// findSlot returns the slot that holds key, or nil.
func (c *contents) findSlot(layout *schema, keyHash uint64, key []byte) (location, []byte) {
	if c.index.directory == nil {
		return 0, nil
	}
	probe := makeIndexEntry(keyHash, 0)
	target := c.index.getSegment(probe)
	for distance := range len(target.buckets) {
		current := target.getBucket(probe, distance)
		for matches := current.matchTag(probe); matches != 0; matches &= matches - 1 {
			if entry := current.entries[matches.getFirstIndex()]; entry.getHash() == probe.getHash() {
				class, index := layout.splitLocation(entry.getLocation())
				if slot := c.slabs[class].getSlot(index); areKeysEqual(key, layout.getKey(slot)) {
					return entry.getLocation(), slot
				}
			}
		}
		if !current.hasOverflowed() {
			break
		}
	}
	return 0, nil
}

func (c *contents) hasResident(layout *schema, keyHash uint64, key []byte) bool {
	_, slot := c.findSlot(layout, keyHash, key)
	return slot != nil
}

func (t *Table) beginWrite() {
	if !t.isWritten {
		t.store.undo.saveCounters(t)
	}
}

func (t *Table) insertRecord(keyHash uint64, class int, record []byte) {
	for len(t.slabs) <= class {
		t.slabs = append(t.slabs, newSlab(t.getSlotSize(len(t.slabs))))
	}
	target, kind := &t.slabs[class], changeReused
	if target.freeLink == 0 {
		kind = changeAppended
		if target.slotCount == t.getMaxSlotCount() {
			panic(fmt.Sprintf("table %s: size class %d is at its limit of %d records", t.name, class, target.slotCount))
		}
	}
	entry := makeIndexEntry(keyHash, t.makeLocation(class, target.fillSlot(record, t.memory)))
	t.store.undo.saveChange(t, kind, entry, nil)
	t.index.insertEntry(entry, t.memory)
	t.residentCount++
	t.residentBytes += int64(target.slotSize)
}

func (t *Table) removeRecord(entry indexEntry, slot []byte) {
	class, index := t.splitLocation(entry.getLocation())
	size := t.getRecordSize(slot)
	t.store.undo.saveChange(t, changeRemoved, entry, slot[:size])
	t.slabs[class].freeSlot(index, size)
	t.index.removeEntry(entry)
	t.residentCount--
	t.residentBytes -= int64(len(slot))
}

package table

import (
	"errors"
	"math"
	"slices"

	"golang.org/x/sys/cpu"
)

// KeyRangeCount is the number of ranges into which routing bytes divide the keys.
const KeyRangeCount = 32

// ErrOutsidePartition is the value of the panic that stops an access which a Partition does not allow.
var ErrOutsidePartition = errors.New("table: access outside the partition")

// SelectKeyRange returns the range of the keys that have routingByte.
func SelectKeyRange(routingByte byte) int { return int(routingByte % KeyRangeCount) }

// PartitionBy lets partitions write to the table. The byte of a key at routingOffset selects its range. It returns t.
func (t *Table) PartitionBy(routingOffset int) *Table {
	t.isPartitioned, t.routingOffset = true, routingOffset
	return t
}

// Partition is one thread's view of a Store that does not change meanwhile. Repeated declarations in Partition.Store
// return the views of the tables. Its writes stay in buffers until the tasks of ListMergeTasks run, and Len ignores them.
//
// A partition with an index below KeyRangeCount owns that range: it can use only those keys of the partitioned tables, so
// owners are independent. The other partitions can use any key, and log their reads for a Validator. Any partition
// can read the other tables. Every other access, and every scan, panics with ErrOutsidePartition.
type Partition struct {
	*Store
	parent *Store
	index  int
	// journal has the table ID of each write, oldest first.
	journal []uint16
	readLog
	_ cpu.CacheLinePad
}

// Mark is the extent of a partition's accesses at one time.
type Mark struct{ writeCount, readCount, readKeyBytes int }

// NewPartition returns the partition at index. It has the tables that are declared so far.
func (s *Store) NewPartition(index int) *Partition {
	p := &Partition{Store: &Store{initialMemory: &arena{}}, parent: s, index: index}
	for _, t := range s.tables {
		view := &Table{store: p.Store, schema: t.schema, buffer: &writeBuffer{partition: p}}
		if t.cold != nil {
			view.cold = new(coldRecords)
		}
		p.tables = append(p.tables, view)
	}
	return p
}

// NewLocalTable declares a partitioned table that the parent lacks. All partitions
// must declare the same ones, in the same order. The caller merges them with VisitWrites.
func (p *Partition) NewLocalTable(name string, keySize, valueSize, routingOffset int) *Table {
	t := p.NewTable(name, keySize, valueSize).PartitionBy(routingOffset)
	t.buffer = &writeBuffer{partition: p}
	return t
}

// Reset discards the buffered writes, and shows the parent's current contents. The parent
// must not change until the partition's last access. Partitions can be reset concurrently.
func (p *Partition) Reset() {
	p.journal, p.reads, p.readKeys = p.journal[:0], p.reads[:0], p.readKeys[:0]
	p.firstStaleRead.Store(math.MaxInt32)
	p.copyLookupState(p.parent)
	for id, view := range p.tables {
		view.buffer.reset()
		if id >= len(p.parent.tables) {
			continue
		}
		original, queued := p.parent.tables[id], view.queued
		view.contents, view.shadowedKeys = original.contents, original.shadowedKeys
		view.queued = queued
		if view.cold != nil {
			view.cold.deletions, view.cold.frozen = original.cold.deletions, original.cold.frozen
			view.cold.setTree(&original.cold.tree)
		}
	}
}

// copyLookupState lets the tables of parent use the buffers of s.
func (s *Store) copyLookupState(parent *Store) {
	s.hasher, s.overflow, s.namespace, s.generation, s.err = parent.hasher, parent.overflow, parent.namespace, parent.generation, parent.err
}

// OwnsKeyRange is false for a partition that needs a Validator.
func (p *Partition) OwnsKeyRange() bool { return p.index < KeyRangeCount }

// GetMark returns the extent of the accesses since Reset.
func (p *Partition) GetMark() Mark { return Mark{len(p.journal), len(p.reads), len(p.readKeys)} }

// RevertToMark discards the accesses that have followed mark.
func (p *Partition) RevertToMark(mark Mark) {
	for _, id := range slices.Backward(p.journal[mark.writeCount:]) {
		p.tables[id].buffer.removeLastWrite()
	}
	p.journal, p.reads, p.readKeys = p.journal[:mark.writeCount], p.reads[:mark.readCount], p.readKeys[:mark.readKeyBytes]
}

// VisitWrites visits the buffered writes of a result of NewLocalTable, oldest first. A deletion has a nil value.
func (t *Table) VisitWrites(visit func(key, value []byte)) {
	for index := range t.buffer.writes {
		visit(t.buffer.getWrite(index, t.keySize))
	}
}

// requireWritableKey takes a view.
func (t *Table) requireWritableKey(key []byte) {
	if p := t.buffer.partition; !t.isPartitioned || p.OwnsKeyRange() && SelectKeyRange(key[t.routingOffset]) != p.index {
		panic(ErrOutsidePartition)
	}
}

func (t *Table) requireWholeTable() {
	if t.buffer != nil {
		panic(ErrOutsidePartition)
	}
}

// getFromView is Get for the view of a partitioned table.
func (t *Table) getFromView(key []byte) ([]byte, bool) {
	t.requireWritableKey(key)
	if p := t.buffer.partition; !p.OwnsKeyRange() {
		p.addRead(t, key)
	}
	if t.Len()+len(t.buffer.writes) == 0 {
		return nil, false
	}
	keyHash := t.hashKey(key)
	if value, isWritten := t.buffer.findValue(keyHash, key); isWritten {
		return value, value != nil
	}
	return t.getStored(keyHash, key)
}

func (t *Table) bufferWrite(kind writeKind, key, value []byte) {
	t.requireWritableKey(key)
	t.buffer.addWrite(kind, t.hashKey(key), key, value)
	t.buffer.partition.journal = append(t.buffer.partition.journal, uint16(t.id))
}

// deleteFromView allows any table if key is absent.
func (t *Table) deleteFromView(key []byte) bool {
	_, found := t.Get(key)
	if found {
		t.bufferWrite(writeDeletion, key, nil)
	}
	return found
}

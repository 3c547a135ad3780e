package table

import (
	"errors"
	"slices"

	"golang.org/x/sys/cpu"
)

// PartitionCount is the number of partitions of a key space.
const PartitionCount = 8

// ErrOutsidePartition is the value of the panic that stops an access which a Partition does not allow.
var ErrOutsidePartition = errors.New("table: access outside the partition")

// SelectPartition returns the partition of the keys that have routingByte.
func SelectPartition(routingByte byte) int { return int(routingByte % PartitionCount) }

// PartitionBy gives each key to the partition that its byte at routingOffset selects. It returns t.
func (t *Table) PartitionBy(routingOffset int) *Table {
	t.isPartitioned, t.routingOffset = true, routingOffset
	return t
}

// Partition is one thread's view of a Store that does not change meanwhile. Repeated declarations in
// Partition.Store return the views of the tables. It can read and write its own keys of the partitioned
// tables, and read the other tables. Any other access, and any scan, panics with ErrOutsidePartition.
// So no partition depends on another one. Writes stay in buffers until the tasks of ListMergeTasks run.
//
// The Len of a view ignores those buffers.
type Partition struct {
	*Store
	parent *Store
	index  int
	// journal has the buffer of each write, oldest first.
	journal []*writeBuffer
	_       cpu.CacheLinePad
}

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

// NewLocalTable declares a partitioned table that the parent lacks. The caller merges it with VisitWrites.
func (p *Partition) NewLocalTable(name string, keySize, valueSize, routingOffset int) *Table {
	t := p.NewTable(name, keySize, valueSize).PartitionBy(routingOffset)
	t.buffer = &writeBuffer{partition: p}
	return t
}

// Reset discards the buffered writes, and shows the parent's current contents. The parent
// must not change until the partition's last access. Partitions can be reset concurrently.
func (p *Partition) Reset() {
	p.journal = p.journal[:0]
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
			view.cold.deletions, view.cold.frozen, view.cold.tree = original.cold.deletions, original.cold.frozen, original.cold.tree
		}
	}
}

// copyLookupState lets the tables of parent use the buffers of s.
func (s *Store) copyLookupState(parent *Store) {
	s.hasher, s.overflow, s.namespace, s.generation, s.err = parent.hasher, parent.overflow, parent.namespace, parent.generation, parent.err
}

// CountWrites returns the number of buffered writes.
func (p *Partition) CountWrites() int { return len(p.journal) }

// TruncateWrites discards all buffered writes but the first writeCount.
func (p *Partition) TruncateWrites(writeCount int) {
	for _, buffer := range slices.Backward(p.journal[writeCount:]) {
		buffer.removeLastWrite()
	}
	p.journal = p.journal[:writeCount]
}

// VisitWrites visits the buffered writes of a result of NewLocalTable, oldest first. A deletion has a nil value.
func (t *Table) VisitWrites(visit func(key, value []byte)) {
	for index := range t.buffer.writes {
		visit(t.buffer.getWrite(index, t.keySize))
	}
}

// requireOwnKey takes a view.
func (t *Table) requireOwnKey(key []byte) {
	if !t.isPartitioned || SelectPartition(key[t.routingOffset]) != t.buffer.partition.index {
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
	keyHash := t.hashKey(key)
	t.requireOwnKey(key)
	if value, isWritten := t.buffer.findValue(keyHash, key); isWritten {
		return value, value != nil
	}
	return t.getStored(keyHash, key)
}

// bufferWrite takes a view. Without isPut, it deletes key.
func (t *Table) bufferWrite(key, value []byte, isPut bool) {
	keyHash := t.hashKey(key)
	t.requireOwnKey(key)
	t.buffer.addWrite(keyHash, key, value, isPut)
}

// deleteFromView allows any table if key is absent.
func (t *Table) deleteFromView(key []byte) bool {
	_, found := t.Get(key)
	if found {
		t.bufferWrite(key, nil, false)
	}
	return found
}

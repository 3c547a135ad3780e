package table

import (
	"sync"
	"sync/atomic"
)

// readLog holds the reads of a partition that owns no key range.
type readLog struct {
	reads    []loggedRead
	readKeys []byte
	// readsByRange has the indexes of the reads of each key range, once a Validator has the partition.
	readsByRange [KeyRangeCount][]int32
	// firstStaleRead is the lowest index of a read whose key an earlier partition has written.
	firstStaleRead atomic.Int32
}

type loggedRead struct {
	keyHash   uint64
	keyOffset int32
	tableID   uint16
	keyRange  uint8
}

func (l *readLog) addRead(t *Table, key []byte) {
	read := loggedRead{t.hashKey(key), int32(len(l.readKeys)), uint16(t.id), uint8(SelectKeyRange(key[t.routingOffset]))}
	l.reads, l.readKeys = append(l.reads, read), append(l.readKeys, key...)
}

// HasStaleRead reports whether a read before mark was of a key that a partition with a lower index has written.
// It follows the last call of Validator.AddPartition.
func (l *readLog) HasStaleRead(mark Mark) bool { return mark.readCount > int(l.firstStaleRead.Load()) }

// Validator compares the reads and writes of the partitions of one run. Of each pair, the one that ends later
// does that work, so it needs no further round of tasks. The result does not depend on their order.
type Validator struct {
	mutex    sync.Mutex
	finished []*Partition
}

// AddPartition takes a partition that has made its last access, and must not change until all calls have returned. It is safe for concurrent use.
func (v *Validator) AddPartition(p *Partition) {
	for keyRange := range p.readsByRange {
		p.readsByRange[keyRange] = p.readsByRange[keyRange][:0]
	}
	for index, read := range p.reads {
		p.readsByRange[read.keyRange] = append(p.readsByRange[read.keyRange], int32(index))
	}
	v.mutex.Lock()
	others := v.finished
	v.finished = append(v.finished, p)
	v.mutex.Unlock()
	for _, other := range others {
		if other.index < p.index {
			p.validateReads(other)
		} else {
			other.validateReads(p)
		}
	}
}

func (p *Partition) validateReads(earlier *Partition) {
	if earlier.OwnsKeyRange() {
		for _, index := range p.readsByRange[earlier.index] {
			p.validateRead(index, earlier)
		}
		return
	}
	for index := range p.reads {
		p.validateRead(int32(index), earlier)
	}
}

func (p *Partition) validateRead(index int32, earlier *Partition) {
	read := &p.reads[index]
	view := earlier.tables[read.tableID]
	_, isWritten := view.buffer.findValue(read.keyHash, p.readKeys[read.keyOffset:][:view.keySize])
	for isWritten {
		if first := p.firstStaleRead.Load(); first <= index || p.firstStaleRead.CompareAndSwap(first, index) {
			return
		}
	}
}

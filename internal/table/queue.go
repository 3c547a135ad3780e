package table

import (
	"encoding/binary"
	"fmt"
)

const sequenceSize = 8

// Queue is a FIFO queue of values of up to MaxValueSize bytes.
type Queue struct {
	values *Table // by sequence number
}

// NewQueue declares a queue.
func (s *Store) NewQueue(name string) *Queue {
	return &Queue{values: s.NewBlobTable(name, sequenceSize)}
}

// SpillAbove is like Table.SpillAbove. It returns q.
func (q *Queue) SpillAbove(memoryBytes int) *Queue {
	q.values.SpillAbove(memoryBytes)
	return q
}

// Len returns the number of values.
func (q *Queue) Len() int { return q.values.Len() }

// FirstSequence returns how many values were ever removed by PopFront.
func (q *Queue) FirstSequence() uint64 { return q.values.firstSequence }

// Push appends a copy of value.
func (q *Queue) Push(value []byte) {
	key := q.makeKey(q.Len())
	q.values.Put(key[:], value)
}

// At returns the value at index, where 0 is the front, on the terms of Table.Get.
// It returns nil if the overflow fails; see Store.Err.
func (q *Queue) At(index int) []byte {
	q.checkIndex(index)
	key := q.makeKey(index)
	value, _ := q.values.Get(key[:])
	return value
}

// PopFront removes the value at index 0.
func (q *Queue) PopFront() {
	q.checkIndex(0)
	key := q.makeKey(0)
	if !q.values.Delete(key[:]) {
		// The overflow failed. Shrinking anyway lets a draining loop reach Store.Err.
		q.values.spilledCount--
	}
	q.values.firstSequence++
}

func (q *Queue) checkIndex(index int) {
	if index < 0 || index >= q.Len() {
		panic(fmt.Sprintf("queue %s: index is %d, length is %d", q.values.name, index, q.Len()))
	}
}

func (q *Queue) makeKey(index int) (key [sequenceSize]byte) {
	binary.BigEndian.PutUint64(key[:], q.values.firstSequence+uint64(index))
	return key
}

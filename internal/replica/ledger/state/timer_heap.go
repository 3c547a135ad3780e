package state

import (
	"bytes"
	"encoding/binary"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/receipt"
)

const heapIndexSize = 8

// timerKey sorts by due time, then by the height and index of the batch's creation.
type timerKey [TimeSize + 8 + 4]byte

func (k *timerKey) getDueTime() receipt.Timestamp {
	return receipt.Timestamp(binary.BigEndian.Uint64(k[:]))
}

func (k *timerKey) isBefore(other *timerKey) bool { return bytes.Compare(k[:], other[:]) < 0 }

// timerKeyHeap is a binary min-heap in a table from index to key. Other ledgers
// control its size, so it must be able to spill. It does not use container/heap,
// whose swaps would double the table writes.
type timerKeyHeap struct{ nodes *table.Table }

func declareTimerKeyHeap(store *table.Store, name string, memoryBytes int) timerKeyHeap {
	return timerKeyHeap{store.NewTable(name, heapIndexSize, len(timerKey{})).SpillAbove(memoryBytes)}
}

func encodeHeapIndex(index int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 0, heapIndexSize), uint64(index))
}

func (h timerKeyHeap) getKey(index int) (key timerKey, found bool) {
	value, found := h.nodes.Get(encodeHeapIndex(index))
	copy(key[:], value)
	return key, found
}

func (h timerKeyHeap) putKey(index int, key timerKey) { h.nodes.Put(encodeHeapIndex(index), key[:]) }

func (h timerKeyHeap) pushKey(key timerKey) {
	index := h.nodes.Len()
	for ; index > 0; index = (index - 1) / 2 {
		parent, _ := h.getKey((index - 1) / 2)
		if !key.isBefore(&parent) {
			break
		}
		h.putKey(index, parent)
	}
	h.putKey(index, key)
}

// popKey removes and returns the lowest key. The heap must not be empty.
func (h timerKeyHeap) popKey() timerKey {
	count := h.nodes.Len() - 1
	lowest, _ := h.getKey(0)
	last, _ := h.getKey(count)
	h.nodes.Delete(encodeHeapIndex(count))
	if count == 0 {
		return lowest
	}
	index := 0
	for childIndex := 1; childIndex < count; index, childIndex = childIndex, 2*childIndex+1 {
		child, _ := h.getKey(childIndex)
		if right, found := h.getKey(childIndex + 1); found && right.isBefore(&child) {
			child, childIndex = right, childIndex+1
		}
		if !child.isBefore(&last) {
			break
		}
		h.putKey(index, child)
	}
	h.putKey(index, last)
	return lowest
}

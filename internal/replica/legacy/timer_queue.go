package legacy

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxTimerBatchSize limits one record of a timerQueue, in bytes.
const maxTimerBatchSize = 16 << 10

type timerBatch struct {
	due    receipt.Timestamp
	timers []byte
}

func (b timerBatch) iterateTimers(yield func(kind timerKind, argument []byte) bool) {
	for timers := b.timers; len(timers) > 0; {
		end := 2 + int(timers[1])
		if !yield(timerKind(timers[0]), timers[2:end]) {
			return
		}
		timers = timers[end:]
	}
}

// timerQueue is a replicated priority queue of timers that cannot be cancelled.
// Due times are rounded up to the resolution, and the timers that one block
// sets for one due time share a record, so a timer costs no table operation.
type timerQueue struct {
	batches    *table.Table
	resolution receipt.Timestamp
	// keys orders the keys of batches.
	keys timerKeyHeap
	// added holds the current block's batches, and addedIndexes the open one per due time.
	added        []timerBatch
	addedIndexes map[receipt.Timestamp]int
	popped       []byte
}

func declareTimerQueue(store *table.Store, name string, resolution time.Duration, batchMemoryBytes, keyMemoryBytes int) timerQueue {
	return timerQueue{
		batches:      store.NewBlobTable(name, len(timerKey{})).SpillAbove(batchMemoryBytes),
		keys:         declareTimerKeyHeap(store, name+"_heap", keyMemoryBytes),
		resolution:   receipt.Timestamp(resolution.Microseconds()),
		addedIndexes: map[receipt.Timestamp]int{},
	}
}

// roundUpTime returns the first multiple of resolution after value. Another
// ledger chooses some values, so they are clamped to a range without overflow.
func roundUpTime(value, resolution receipt.Timestamp) receipt.Timestamp {
	return (min(max(value, 0), math.MaxInt64/2)/resolution + 1) * resolution
}

// addTimer sets a timer that fires in a later block, whose time is after passed.
func (q *timerQueue) addTimer(passed receipt.Timestamp, kind timerKind, argument []byte) {
	due := roundUpTime(passed, q.resolution)
	index, found := q.addedIndexes[due]
	if !found || len(q.added[index].timers) >= maxTimerBatchSize {
		index, q.added = len(q.added), extendSlice(q.added)
		q.added[index], q.addedIndexes[due] = timerBatch{due, q.added[index].timers[:0]}, index
	}
	batch := &q.added[index]
	batch.timers = append(append(batch.timers, byte(kind), byte(len(argument))), argument...)
}

// flushTimers stores the timers that the block at height has set.
func (q *timerQueue) flushTimers(height uint64) {
	for index, batch := range q.added {
		var key timerKey
		binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(appendTime(key[:0], batch.due), height), uint32(index))
		q.batches.Put(key[:], batch.timers)
		q.keys.pushKey(key)
	}
	q.added = q.added[:0]
	clear(q.addedIndexes)
}

// popBatch removes the earliest batch. It is valid until the next call.
func (q *timerQueue) popBatch() timerBatch {
	key := q.keys.popKey()
	timers, _ := q.batches.Get(key[:])
	q.popped = append(q.popped[:0], timers...)
	q.batches.Delete(key[:])
	return timerBatch{key.getDueTime(), q.popped}
}

func (q *timerQueue) getNextDueTime() receipt.Timestamp {
	key, found := q.keys.getKey(0)
	if !found {
		return receipt.Never
	}
	return key.getDueTime()
}

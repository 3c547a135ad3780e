package state

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/table"
	"github.com/tevora-clearing/tessera/receipt"
)

// maxTimerBatchSize limits one record of a TimerQueue, in bytes.
const maxTimerBatchSize = 16 << 10

// TimerBatch holds timers with one due time.
type TimerBatch struct {
	Due    receipt.Timestamp
	timers []byte
}

// IterateTimers yields the timers of b in the order in which they were set.
func (b TimerBatch) IterateTimers(yield func(kind TimerKind, argument []byte) bool) {
	for timers := b.timers; len(timers) > 0; {
		end := 2 + int(timers[1])
		if !yield(TimerKind(timers[0]), timers[2:end]) {
			return
		}
		timers = timers[end:]
	}
}

// TimerQueue is a replicated priority queue of timers that cannot be cancelled.
// Due times are rounded up to the resolution, and the timers that one block
// sets for one due time share a record, so a timer costs no table operation.
type TimerQueue struct {
	batches    *table.Table
	resolution receipt.Timestamp
	// keys orders the keys of batches.
	keys timerKeyHeap
	// added holds the current block's batches, and addedIndexes the open one per due time.
	added        []TimerBatch
	addedIndexes map[receipt.Timestamp]int
	popped       []byte
	// A partition only appends to buffered: the argument passed of AddTimer, then the timer.
	isBuffered bool
	buffered   []byte
}

func declareTimerQueue(store *table.Store, name string, resolution time.Duration, batchMemoryBytes, keyMemoryBytes int) TimerQueue {
	return TimerQueue{
		batches:      store.NewBlobTable(name, len(timerKey{})).SpillAbove(batchMemoryBytes),
		keys:         declareTimerKeyHeap(store, name+"_heap", keyMemoryBytes),
		resolution:   receipt.Timestamp(resolution.Microseconds()),
		addedIndexes: map[receipt.Timestamp]int{},
	}
}

// RoundUpTime returns the first multiple of resolution after value. Another
// ledger chooses some values, so they are clamped to a range without overflow.
func RoundUpTime(value, resolution receipt.Timestamp) receipt.Timestamp {
	return (min(max(value, 0), math.MaxInt64/2)/resolution + 1) * resolution
}

// AddTimer sets a timer that fires in a later block, whose time is after passed.
func (q *TimerQueue) AddTimer(passed receipt.Timestamp, kind TimerKind, argument []byte) {
	if q.isBuffered {
		q.buffered = append(append(AppendTime(q.buffered, passed), byte(kind), byte(len(argument))), argument...)
		return
	}
	due := RoundUpTime(passed, q.resolution)
	index, found := q.addedIndexes[due]
	if !found || len(q.added[index].timers) >= maxTimerBatchSize {
		index, q.added = len(q.added), ExtendSlice(q.added)
		q.added[index], q.addedIndexes[due] = TimerBatch{due, q.added[index].timers[:0]}, index
	}
	batch := &q.added[index]
	batch.timers = append(append(batch.timers, byte(kind), byte(len(argument))), argument...)
	table.PrefetchSpare(batch.timers)
}

// mergeTimers sets the timers that a partition has buffered.
func (q *TimerQueue) mergeTimers(buffered []byte) {
	for len(buffered) > 0 {
		timer := buffered[TimeSize:]
		end := 2 + int(timer[1])
		q.AddTimer(receipt.Timestamp(binary.BigEndian.Uint64(buffered)), TimerKind(timer[0]), timer[2:end])
		buffered = timer[end:]
	}
}

// flushTimers stores the timers that the block at height has set.
func (q *TimerQueue) flushTimers(height uint64) {
	for index, batch := range q.added {
		var key timerKey
		binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(AppendTime(key[:0], batch.Due), height), uint32(index))
		q.batches.Put(key[:], batch.timers)
		q.keys.pushKey(key)
	}
	q.added = q.added[:0]
	clear(q.addedIndexes)
}

// PopBatch removes the earliest batch. It is valid until the next call.
func (q *TimerQueue) PopBatch() TimerBatch {
	key := q.keys.popKey()
	timers, _ := q.batches.Get(key[:])
	q.popped = append(q.popped[:0], timers...)
	q.batches.Delete(key[:])
	return TimerBatch{key.getDueTime(), q.popped}
}

// GetNextDueTime returns the due time of the earliest stored batch, or receipt.Never.
func (q *TimerQueue) GetNextDueTime() receipt.Timestamp {
	key, found := q.keys.getKey(0)
	if !found {
		return receipt.Never
	}
	return key.getDueTime()
}

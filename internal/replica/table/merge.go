package table

import (
	"cmp"
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/tevora-clearing/tessera/internal/common/cpucache"
)

// mergeWindow is the number of buffered writes whose records are prefetched together.
const mergeWindow = 64

// Task is a function that uses no table but Table.
type Task struct {
	Table *Table
	Run   func()
	// Cost estimates the work, in table writes. The most expensive task starts first.
	Cost int
}

// RunTasks runs tasks concurrently through runParallel, in the open transaction. Their tables must
// differ. Of the tasks without a Table, one may use any table that no other task has. The
// write digest depends on neither their order nor their timing.
func (s *Store) RunTasks(tasks []Task, runParallel func(count int, work func(index int))) {
	s.FinishPrefetches()
	slices.SortStableFunc(tasks, func(first, second Task) int { return cmp.Compare(second.Cost, first.Cost) })
	for _, task := range tasks {
		if task.Table != nil {
			task.Table.detachWriter()
		}
	}
	runParallel(len(tasks), func(index int) { tasks[index].Run() })
	var digestSum uint64
	for _, task := range tasks {
		if task.Table != nil {
			digestSum += task.Table.attachWriter(s)
		}
	}
	s.writeBuffer = binary.LittleEndian.AppendUint64(s.writeBuffer, digestSum)
}

// detachWriter gives the table its own undo log, digest and buffers, until attachWriter.
func (t *Table) detachWriter() {
	if t.writer == nil {
		t.writer = new(Store)
	}
	t.writer.copyLookupState(t.store)
	t.writer.writeHash.Reset()
	if spare, found := t.spareSlotLogs.Get().(*slotLog); found {
		t.writer.undo.slotLog = *spare
	}
	t.beginWrite()
	t.store = t.writer
	if t.cold != nil {
		t.cold.deletions.beginWrite()
		t.cold.deletions.store = t.writer
	}
}

// attachWriter adds the table's changes to the transaction of parent, and returns their digest.
func (t *Table) attachWriter(parent *Store) uint64 {
	t.store = parent
	if t.cold != nil {
		t.cold.deletions.store = parent
	}
	undo := &parent.undo
	undo.tasks = append(undo.tasks, taskLog{new(t.writer.undo.slotLog), t, len(undo.changes), len(undo.data)})
	t.writer.undo.slotLog = slotLog{}
	parent.adoptError(t.writer.err)
	t.writer.flushWrites()
	return t.writer.writeHash.Sum64()
}

// ListMergeTasks returns the tasks that apply the buffered writes of partitions, in that order.
func (s *Store) ListMergeTasks(partitions []*Partition) (tasks []Task) {
	for _, p := range partitions {
		s.adoptError(p.err)
	}
	for id, t := range s.tables {
		writeCount := 0
		for _, p := range partitions {
			writeCount += len(p.tables[id].buffer.writes)
		}
		if writeCount > 0 {
			tasks = append(tasks, Task{Table: t, Cost: writeCount, Run: func() {
				for _, p := range partitions {
					t.applyWrites(p.tables[id].buffer)
				}
			}})
		}
	}
	return tasks
}

func (t *Table) applyWrites(buffer *writeBuffer) {
	for start := 0; start < len(buffer.writes); start += mergeWindow {
		window := buffer.writes[start:min(start+mergeWindow, len(buffer.writes))]
		t.prefetchWrites(buffer, start)
		for index := range window {
			write := &window[index]
			if key, value := buffer.getWrite(start+index, t.keySize); write.kind == writeDeletion {
				t.deleteRecord(write.keyHash, key, true)
			} else {
				t.storeRecord(write.kind, write.keyHash, key, value)
			}
		}
	}
}

// prefetchWrites takes what the window of writes at start will change out of the caches of the partitions' cores.
func (t *Table) prefetchWrites(buffer *writeBuffer, start int) {
	later := buffer.writes[start:]
	window := later[:min(mergeWindow, len(later))]
	cpucache.PrefetchRange(unsafe.Pointer(&later[0]), uintptr(min(2*mergeWindow, len(later)))*unsafe.Sizeof(later[0]))
	last := &window[len(window)-1]
	cpucache.PrefetchRange(unsafe.Pointer(&buffer.data[window[0].offset]), uintptr(min(last.offset+last.valueSize-window[0].offset, mergeWindow*maxPrefetchedBytes)))
	if t.residentCount == 0 {
		return
	}
	probes := t.queued.probes[:0]
	for index := range window {
		probes = append(probes, makeIndexEntry(window[index].keyHash, 0))
		prefetchValueForWrite(t.index.getSegment(probes[index]))
	}
	for _, probe := range probes {
		prefetchValueForWrite(t.index.getSegment(probe).getBucket(probe, 0))
	}
	t.queued.probes = probes
	t.prefetchPages()
	t.prefetchSlots()
}

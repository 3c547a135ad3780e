package table

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/tevora-clearing/tessera/internal/common/codec"
)

// maxRetainedUndoBytes bounds the undo buffer that is kept for a later transaction.
// It exceeds what a full block needs, so that an overloaded replica does not regrow it for each.
const maxRetainedUndoBytes = 64 << 20

// undoLog holds what one transaction changed. Each change has an inverse that
// also restores the free list, provided that later changes are reverted first.
type undoLog struct {
	tables []savedCounters
	slotLog
	spills []spillChange
	// tasks has the changes of each Task, in order.
	tasks []taskLog
}

type slotLog struct {
	changes []slotChange
	data    []byte // the records that were updated or removed, concatenated
}

// taskLog holds the changes of one Task, which follow the first changeCount of the transaction's own, with dataBytes.
type taskLog struct {
	*slotLog
	table                  *Table
	changeCount, dataBytes int
}

type savedCounters struct {
	table       *Table
	counters    counters
	spillFilter bloomFilter
}

// spillChange is a write to the overflow. It either deleted oldValue, or added a record that the spill cursor of class had reached.
type spillChange struct {
	table     *Table
	key       string
	isDeleted bool
	oldValue  []byte
	class     int
	oldCursor uint32
}

type changeKind uint8

const (
	changeAppended changeKind = iota // inserted after the slab's last slot
	changeReused                     // inserted into a free slot
	changeUpdated
	changeRemoved
)

type slotChange struct {
	entry   indexEntry
	oldSize uint32 // in undoLog.data
	tableID uint16
	kind    changeKind
	// wasChanged is the slot's previous membership in slab.changed.
	wasChanged bool
}

func (u *undoLog) saveCounters(t *Table) {
	t.store.requireTransaction("write", true)
	t.isWritten = true
	u.tables = append(u.tables, savedCounters{t, t.counters, t.spillFilter})
}

func (u *undoLog) saveChange(t *Table, kind changeKind, entry indexEntry, oldRecord []byte) {
	class, index := t.splitLocation(entry.getLocation())
	u.changes = append(codec.Reserve(u.changes, 1), slotChange{entry, uint32(len(oldRecord)), uint16(t.id), kind, t.slabs[class].markChanged(index)})
	PrefetchSpare(u.changes)
	if len(oldRecord) > 0 {
		u.data = append(codec.Reserve(u.data, len(oldRecord)), oldRecord...)
		PrefetchSpareBytes(u.data, len(oldRecord))
	}
}

func (u *undoLog) revertEntries(tables []*Table) {
	own := u.slotLog
	for _, task := range slices.Backward(u.tasks) {
		slotLog{own.changes[task.changeCount:], own.data[task.dataBytes:]}.revertChanges(tables)
		task.revertChanges(tables)
		own = slotLog{own.changes[:task.changeCount], own.data[:task.dataBytes]}
	}
	own.revertChanges(tables)
	for _, saved := range u.tables {
		saved.table.counters, saved.table.spillFilter = saved.counters, saved.spillFilter
	}
}

func (l slotLog) revertChanges(tables []*Table) {
	data := l.data
	for _, change := range slices.Backward(l.changes) {
		t, oldRecord := tables[change.tableID], data[len(data)-int(change.oldSize):]
		data = data[:len(data)-len(oldRecord)]
		class, index := t.splitLocation(change.entry.getLocation())
		if !change.wasChanged {
			t.slabs[class].unmarkChanged(index)
		}
		switch target := &t.slabs[class]; change.kind {
		case changeAppended:
			target.removeLastSlot()
			t.index.removeEntry(change.entry)
		case changeReused:
			target.freeSlot(index, target.slotSize)
			t.index.removeEntry(change.entry)
		case changeUpdated:
			target.overwriteSlot(index, oldRecord, target.slotSize)
		case changeRemoved:
			target.revertFreeSlot(index, oldRecord)
			t.index.insertEntry(change.entry, t.memory)
		}
	}
}

// revertSpills adds the inverses of the transaction's overflow writes to batch.
func (u *undoLog) revertSpills(batch *overflowBatch) {
	for _, change := range slices.Backward(u.spills) {
		t := change.table
		if change.isDeleted {
			batch.addPut(t.store.namespace, t.id, []byte(change.key), change.oldValue)
			continue
		}
		batch.addDelete(t.store.namespace, t.id, []byte(change.key))
		t.slabs[change.class].spillCursor = change.oldCursor
	}
}

func (u *undoLog) getCapacityBytes() int {
	return cap(u.data) + cap(u.changes)*int(unsafe.Sizeof(slotChange{}))
}

// closeTransaction returns the undo log of the open transaction, and prepares an empty one for the next.
func (s *Store) closeTransaction() undoLog {
	closed := s.undo
	for _, saved := range closed.tables {
		saved.table.isWritten, saved.table.shadowedKeys = false, nil
	}
	s.undo, s.isOpen = undoLog{}, false
	return closed
}

// surplusUndoLogs holds the buffers that only a deep window needs, so that the garbage collector frees them afterwards.
var surplusUndoLogs sync.Pool

// reuseUndoLog gives the transaction that begins the buffers of an earlier one.
func (s *Store) reuseUndoLog() {
	if s.spareUndoLog.tables != nil {
		s.undo, s.spareUndoLog = s.spareUndoLog, undoLog{}
	} else if surplus, found := surplusUndoLogs.Get().(*undoLog); found {
		s.undo = *surplus
	}
}

// recycleUndoLog keeps the buffers of u, whose transaction has been committed or reverted.
func (s *Store) recycleUndoLog(u undoLog) {
	clear(u.tables)
	for _, task := range u.tasks {
		task.changes, task.data = task.changes[:0], task.data[:0]
		task.table.spareSlotLogs.Put(task.slotLog)
	}
	switch empty := (undoLog{tables: u.tables[:0], slotLog: slotLog{u.changes[:0], u.data[:0]}}); {
	case u.getCapacityBytes() > maxRetainedUndoBytes:
	case s.spareUndoLog.tables == nil:
		s.spareUndoLog = empty
	default:
		surplusUndoLogs.Put(new(empty))
	}
}

package table

import (
	"slices"
	"unsafe"
)

// maxRetainedUndoBytes bounds the undo buffer that is kept between transactions.
// It exceeds what a full block needs, so that an overloaded replica does not regrow it for each.
const maxRetainedUndoBytes = 64 << 20

// undoLog holds what the open transaction changed. Each change has an inverse that
// also restores the free list, provided that later changes are reverted first.
type undoLog struct {
	tables  []savedCounters
	changes []slotChange
	data    []byte // the records that were updated or removed, concatenated
}

type savedCounters struct {
	table    *Table
	counters counters
}

type changeKind uint16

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
}

func (u *undoLog) saveCounters(t *Table) {
	t.store.requireTransaction("write", true)
	t.isWritten = true
	u.tables = append(u.tables, savedCounters{t, t.counters})
}

func (u *undoLog) saveChange(t *Table, kind changeKind, entry indexEntry, oldRecord []byte) {
	u.changes = append(u.changes, slotChange{entry, uint32(len(oldRecord)), uint16(t.id), kind})
	PrefetchSpare(u.changes)
	if len(oldRecord) > 0 {
		u.data = append(u.data, oldRecord...)
		PrefetchSpare(u.data)
	}
}

func (u *undoLog) revertEntries(tables []*Table) {
	data := u.data
	for _, change := range slices.Backward(u.changes) {
		t, oldRecord := tables[change.tableID], data[len(data)-int(change.oldSize):]
		data = data[:len(data)-len(oldRecord)]
		class, index := t.splitLocation(change.entry.getLocation())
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
	for _, saved := range u.tables {
		saved.table.counters = saved.counters
	}
	u.discardEntries()
}

func (u *undoLog) discardEntries() {
	for _, saved := range u.tables {
		saved.table.isWritten = false
		saved.table.shadowedKeys = nil
	}
	u.tables, u.changes, u.data = u.tables[:0], u.changes[:0], u.data[:0]
	if cap(u.data)+cap(u.changes)*int(unsafe.Sizeof(slotChange{})) > maxRetainedUndoBytes {
		u.changes, u.data = nil, nil
	}
}

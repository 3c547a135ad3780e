package table

import "slices"

// maxRetainedUndoBytes bounds the undo buffer that is kept between transactions.
// It exceeds what a full block needs, so that an overloaded replica does not regrow it for each.
const maxRetainedUndoBytes = 64 << 20

// undoLog holds what the open transaction overwrote.
type undoLog struct {
	tables []savedCounters
	slots  []savedSlot
	data   []byte // the old bytes of slots, concatenated
}

type savedCounters struct {
	table    *Table
	counters counters
}

type savedSlot struct {
	entry      indexEntry // 0 if the index did not change
	tableID    uint32
	at         location
	size       uint32
	state      slabState
	isInserted bool
}

func (u *undoLog) saveCounters(t *Table) {
	t.isWritten = true
	u.tables = append(u.tables, savedCounters{t, t.counters})
}

func (u *undoLog) saveSlot(tableID uint32, at location, state slabState, data []byte) {
	u.slots = append(u.slots, savedSlot{tableID: tableID, at: at, size: uint32(len(data)), state: state})
	u.data = append(u.data, data...)
}

// noteIndexChange records that the last saved slot entered or left the index.
func (u *undoLog) noteIndexChange(entry indexEntry, isInserted bool) {
	last := &u.slots[len(u.slots)-1]
	last.entry, last.isInserted = entry, isInserted
}

func (u *undoLog) revertEntries(tables []*Table, memory *arena) {
	end := len(u.data)
	for _, saved := range slices.Backward(u.slots) {
		t, size := tables[saved.tableID], int(saved.size)
		class, index := t.splitLocation(saved.at)
		t.slabs[class].overwriteSlot(index, u.data[end-size:end], size)
		t.slabs[class].slabState = saved.state
		end -= size
		if saved.isInserted {
			t.index.removeEntry(saved.entry)
		} else if saved.entry != 0 {
			t.index.insertEntry(saved.entry, memory)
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
	u.tables, u.slots, u.data = u.tables[:0], u.slots[:0], u.data[:0]
	if cap(u.data) > maxRetainedUndoBytes {
		u.slots, u.data = nil, nil
	}
}

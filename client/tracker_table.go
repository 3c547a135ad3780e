package client

import (
	"sync/atomic"
	"time"
)

const slotsPerPage = 64

// trackerSlot has what a scan needs to skip a tracker without a cache miss on it.
type trackerSlot struct {
	tracker *tracker
	// idleUntil is the age of the session before which no timeout of the tracker is due.
	idleUntil time.Duration
	// isObsolete is set, without the session's lock, when another ledger completes the operation.
	isObsolete atomic.Bool
}

type trackerPage struct {
	count int
	slots [slotsPerPage]trackerSlot
}

// trackerTable maps tags to trackers. Tags are consecutive, so it stores them in pages.
type trackerTable struct {
	pages map[uint64]*trackerPage
	count int
}

func (table *trackerTable) insertTracker(t *tracker) {
	page := table.pages[t.tag/slotsPerPage]
	if page == nil {
		page = new(trackerPage)
		table.pages[t.tag/slotsPerPage] = page
	}
	t.slot = &page.slots[t.tag%slotsPerPage]
	t.slot.tracker = t
	page.count++
	table.count++
}

func (table *trackerTable) findTracker(tag uint64) *tracker {
	if page := table.pages[tag/slotsPerPage]; page != nil {
		return page.slots[tag%slotsPerPage].tracker
	}
	return nil
}

func (table *trackerTable) deleteTracker(tag uint64) {
	page := table.pages[tag/slotsPerPage]
	if page == nil || page.slots[tag%slotsPerPage].tracker == nil {
		return
	}
	page.slots[tag%slotsPerPage].tracker = nil
	table.count--
	if page.count--; page.count == 0 {
		delete(table.pages, tag/slotsPerPage)
	}
}

// scanTrackers deletes the obsolete trackers, and calls visit with each other
// one whose idleUntil is at most dueAge. visit may delete trackers.
func (table *trackerTable) scanTrackers(dueAge time.Duration, visit func(*tracker)) {
	for pageNumber, page := range table.pages {
		for index := range page.slots {
			switch slot := &page.slots[index]; {
			case slot.tracker == nil:
			case slot.isObsolete.Load():
				table.deleteTracker(pageNumber*slotsPerPage + uint64(index))
			case slot.idleUntil <= dueAge:
				visit(slot.tracker)
			}
		}
	}
}

package tracking

import (
	"maps"
	"slices"
	"time"
)

const trackersPerPage = 32

type trackerPage struct {
	number uint64
	count  int
	// A tracker without an operation is a free slot.
	trackers [trackersPerPage]tracker
}

// trackerTable maps tags to trackers. Tags are consecutive and are answered
// roughly in order, so it stores the trackers in pages.
type trackerTable struct {
	pages map[uint64]*trackerPage
	// recent is the page of the last lookup, or nil.
	recent *trackerPage
	count  int
}

func (table *trackerTable) findPage(tag uint64) *trackerPage {
	if table.recent == nil || table.recent.number != tag/trackersPerPage {
		table.recent = table.pages[tag/trackersPerPage]
	}
	return table.recent
}

// insertTracker returns the stored copy of added.
func (table *trackerTable) insertTracker(added tracker) *tracker {
	page := table.findPage(added.tag)
	if page == nil {
		page = &trackerPage{number: added.tag / trackersPerPage}
		table.pages[page.number] = page
	}
	page.count++
	table.count++
	stored := &page.trackers[added.tag%trackersPerPage]
	*stored = added
	return stored
}

func (table *trackerTable) findTracker(tag uint64) *tracker {
	if page := table.findPage(tag); page != nil && page.trackers[tag%trackersPerPage].Operation != nil {
		return &page.trackers[tag%trackersPerPage]
	}
	return nil
}

// deleteTracker sets t.Operation to nil.
func (table *trackerTable) deleteTracker(t *tracker) {
	page := table.findPage(t.tag)
	t.Operation, t.lastError = nil, nil
	table.count--
	page.count--
	if page.count == 0 {
		delete(table.pages, page.number)
		table.recent = nil
	}
}

// scanTrackers considers, by tag, the trackers whose idleUntil is at most dueTime. It calls
// discard with those of completed operations and visit with the others. Both may delete trackers.
func (table *trackerTable) scanTrackers(dueTime time.Duration, visit, discard func(*tracker)) {
	for _, number := range slices.Sorted(maps.Keys(table.pages)) {
		page := table.pages[number]
		for index := range page.trackers {
			if t := &page.trackers[index]; t.Operation != nil && t.idleUntil <= dueTime {
				t.prefetch()
			}
		}
		for index := range page.trackers {
			switch t := &page.trackers[index]; {
			case t.Operation == nil || t.idleUntil > dueTime:
			case t.isCompleted.Load():
				discard(t)
			default:
				visit(t)
			}
		}
	}
}

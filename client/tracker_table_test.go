package client

import (
	"slices"
	"testing"
	"time"
)

func TestTrackerScanSkipsIdleAndDeletesObsoleteTrackers(t *testing.T) {
	table := trackerTable{pages: map[uint64]*trackerPage{}}
	due, idle, obsolete := &tracker{tag: 1}, &tracker{tag: 2}, &tracker{tag: 1000}
	for _, added := range []*tracker{due, idle, obsolete} {
		table.insertTracker(added)
	}
	idle.slot.idleUntil = 2 * time.Second
	obsolete.slot.isObsolete.Store(true)
	for index, expected := range []*tracker{due, idle} {
		var visited []*tracker
		table.scanTrackers(time.Duration(index+1)*time.Second, func(found *tracker) {
			visited = append(visited, table.findTracker(found.tag))
			table.deleteTracker(found.tag)
			table.deleteTracker(found.tag)
		})
		if !slices.Equal(visited, []*tracker{expected}) {
			t.Fatalf("scan %d visited %v, expected only tag %d", index, visited, expected.tag)
		}
	}
	if table.count != 0 || len(table.pages) != 0 {
		t.Fatalf("table has %d trackers in %d pages, expected none", table.count, len(table.pages))
	}
}

package tracking

import (
	"slices"
	"testing"
	"time"
)

func TestTrackerScanSkipsIdleAndDeletesCompletedTrackers(t *testing.T) {
	table := trackerTable{pages: map[uint64]*trackerPage{}}
	due := table.insertTracker(tracker{Operation: new(Operation), tag: 1})
	idle := table.insertTracker(tracker{Operation: new(Operation), tag: 2, idleUntil: 2 * time.Second})
	table.insertTracker(tracker{Operation: new(Operation), tag: 1000}).isCompleted.Store(true)
	for index, expected := range []*tracker{due, idle} {
		var visited []*tracker
		table.scanTrackers(time.Duration(index+1)*time.Second, func(found *tracker) {
			visited = append(visited, table.findTracker(found.tag))
			table.deleteTracker(found)
		}, table.deleteTracker)
		if !slices.Equal(visited, []*tracker{expected}) {
			t.Fatalf("scan %d visited %v, expected only tag %d", index, visited, expected.tag)
		}
	}
	if table.count != 0 || len(table.pages) != 0 {
		t.Fatalf("table has %d trackers in %d pages, expected none", table.count, len(table.pages))
	}
}

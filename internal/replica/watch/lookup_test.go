package watch

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/testkit/looptest"
	"github.com/tevora-clearing/tessera/receipt"
)

// emptyArchive covers all heights, and has no decision.
type emptyArchive struct {
	archive.Store
	searchCount int
}

func (*emptyArchive) FirstHeight() (uint64, int64) { return 1, 0 }

func (*emptyArchive) PrefetchBlocks([]uint64) {}

func (a *emptyArchive) FindHeightsSince(uint64, int64) ([]uint64, error) {
	a.searchCount++
	return nil, nil
}

func watchExpiredOrders(set *Set, client *looptest.Client, orderCount byte) {
	for index := range orderCount {
		var id receipt.OrderID
		id[len(id)-1] = index
		set.HandleWatches(client.Reply.Session, []*api.Watch{{Tag: uint64(index), OrderId: id[:]}})
	}
}

func TestEndedWatchesDelayNoSearch(t *testing.T) {
	var store emptyArchive
	set, host, client := startWatch(&fakeState{Store: &store, blockTime: 1})
	watchExpiredOrders(set, client, 100)
	set.FailAll(errors.New("blocks were skipped"))
	client.TakeResponse()
	watchExpiredOrders(set, client, 1)
	set.StartLookups()
	host.FinishTasks()
	if answerCount := len(client.TakeResponse().NotFound); store.searchCount != 1 || answerCount != 1 {
		t.Errorf("%d searches gave %d answers, expected 1 and 1", store.searchCount, answerCount)
	}
}

func TestSweepFreesTheLookupsOfEndedWatches(t *testing.T) {
	for _, decisionHeight := range []uint64{0, 3} {
		set, _, client := startWatch(&fakeState{blockTime: 1, decisionHeight: decisionHeight})
		watchExpiredOrders(set, client, 100)
		set.FailAll(errors.New("blocks were skipped"))
		set.Sweep()
		if lookupCount := len(set.lookups.searches) + len(set.lookups.byHeight); lookupCount != 0 {
			t.Errorf("decisionHeight %d: %d lookups are queued, expected 0", decisionHeight, lookupCount)
		}
	}
}

func TestRecentBlocksAreBoundedByAgeAndSize(t *testing.T) {
	const blockInterval, maxRecentBytes = 10 * time.Millisecond, 128 << 20
	for eventBytes, expectedCount := range map[int]int{
		64 << 10:                         int(recentDuration/blockInterval) + 1,
		8<<20 - recentBlockOverheadBytes: maxRecentBytes / (8 << 20),
	} {
		lookups := outcomeLookups{maxRecentBytes: maxRecentBytes}
		events := blockdata.Events{Encoded: make([]byte, eventBytes)}
		for range 1000 {
			events.Certified.Header.Time = events.Certified.Header.Time.Add(blockInterval)
			lookups.cacheBlock(new(events))
		}
		if len(lookups.recent) != expectedCount {
			t.Errorf("%d blocks with %d event bytes are cached, expected %d", len(lookups.recent), eventBytes, expectedCount)
		}
	}
}

func TestStalledSearchDelaysNoRecentOutcome(t *testing.T) {
	state := &fakeState{Store: new(emptyArchive), blockTime: 1}
	set, host, client := startWatch(state)
	watchExpiredOrders(set, client, 100)
	set.StartLookups()
	searchCount := len(host.TakeTasks())
	state.decisionHeight = 3
	set.HandleWatches(client.Reply.Session, []*api.Watch{{Tag: 200, OrderId: bytes.Repeat([]byte{1}, len(receipt.OrderID{}))}})
	set.StartLookups()
	if lookupCount := len(host.TakeTasks()); searchCount == 0 || lookupCount != 1 {
		t.Errorf("%d lookups started beside %d searches, expected 1 beside some", lookupCount, searchCount)
	}
}

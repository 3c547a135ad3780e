package watch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tevora-clearing/tessera/internal/replica/archive"
	"github.com/tevora-clearing/tessera/internal/replica/blockdata"
	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
)

const (
	// Recent blocks answer the watches that arrive after their decision, as all do that a client moves from a failed
	// replica. A block stays for recentDuration within maxRecentBytes, and longer while all take less than quietEventBytes.
	recentDuration  = 3 * time.Second
	quietEventBytes = 1 << 20
	// recentBlockOverheadBytes is charged for each block besides its events.
	recentBlockOverheadBytes = 16 << 10
	// maxLookupBatch bounds the heights, and the searches, of one background task.
	maxLookupBatch = 16
	// Searches have their own tasks, because they can wait for object storage.
	maxSearchTasks = 4
)

// outcomeLookups finds the events of decisions that precede their watches.
type outcomeLookups struct {
	recent                           []*blockdata.Events
	recentEventBytes, maxRecentBytes int
	// byHeight holds the watches whose decision's height is known, in ascending order.
	byHeight []heightLookup
	// searches holds the watches whose decision, if any, only the archive has.
	searches []*watch
	// isRunning is set during the one task for byHeight.
	isRunning       bool
	searchTaskCount int
}

type heightLookup struct {
	height  uint64
	watches []*watch
	events  *blockdata.Events
	err     error
}

func (l heightLookup) hasEnded() bool {
	return !slices.ContainsFunc(l.watches, func(w *watch) bool { return !w.hasEnded() })
}

// removeEnded frees the queued watches that no client is charged for any more.
func (l *outcomeLookups) removeEnded() {
	l.searches = slices.DeleteFunc(l.searches, (*watch).hasEnded)
	for index := range l.byHeight {
		l.byHeight[index].watches = slices.DeleteFunc(l.byHeight[index].watches, (*watch).hasEnded)
	}
	l.byHeight = slices.DeleteFunc(l.byHeight, heightLookup.hasEnded)
}

func measureEvents(events *blockdata.Events) int {
	const treeBytesPerEvent = 88
	return recentBlockOverheadBytes + cap(events.Encoded) + len(events.List)*treeBytesPerEvent
}

func (l *outcomeLookups) cacheBlock(events *blockdata.Events) {
	l.recent, l.recentEventBytes = append(l.recent, events), l.recentEventBytes+measureEvents(events)
	minTime := events.Certified.Header.Time.Add(-recentDuration)
	for l.recentEventBytes > l.maxRecentBytes || l.recentEventBytes > quietEventBytes && l.recent[0].Certified.Header.Time < minTime {
		l.recentEventBytes -= measureEvents(l.recent[0])
		l.recent[0], l.recent = nil, l.recent[1:]
	}
}

func (l *outcomeLookups) addHeight(height uint64, w *watch) {
	index, found := slices.BinarySearchFunc(l.byHeight, height,
		func(lookup heightLookup, height uint64) int { return cmp.Compare(lookup.height, height) })
	if !found {
		l.byHeight = slices.Insert(l.byHeight, index, heightLookup{height: height})
	}
	l.byHeight[index].watches = append(l.byHeight[index].watches, w)
}

func (l *outcomeLookups) addSearch(w *watch) {
	w.isSearching = true
	l.searches = append(l.searches, w)
}

// StartLookups reads the tables for new watches, answers from recent blocks, and keeps background tasks reading the archive.
func (s *Set) StartLookups() {
	s.readNewWatches()
	s.startChecks()
	l := &s.lookups
	l.byHeight = slices.DeleteFunc(l.byHeight, func(lookup heightLookup) bool {
		index := slices.IndexFunc(l.recent, func(events *blockdata.Events) bool { return events.Certified.Header.Height == lookup.height })
		if index >= 0 {
			s.resolveWatches(l.recent[index])
		}
		return index >= 0
	})
	if !l.isRunning && len(l.byHeight) > 0 {
		s.startHeightLookups()
	}
	for l.searchTaskCount < maxSearchTasks && len(l.searches) > 0 {
		s.startSearches()
	}
}

func (s *Set) startHeightLookups() {
	s.lookups.isRunning = true
	byHeight := takeBatch(&s.lookups.byHeight)
	s.loop.RunWithoutTables(func() {
		for index := range byHeight {
			byHeight[index].events, byHeight[index].err = archive.ReadEvents(s.store, byHeight[index].height)
		}
	}, func() {
		s.lookups.isRunning = false
		for _, lookup := range byHeight {
			s.finishHeightLookup(lookup)
		}
	})
}

func (s *Set) startSearches() {
	s.lookups.searchTaskCount++
	searches := takeBatch(&s.lookups.searches)
	results, errs := make([]archive.SearchResult, len(searches)), make([]error, len(searches))
	s.loop.RunWithoutTables(func() {
		for index, w := range searches {
			search := archive.SearchDecision
			if w.isRegistration {
				search = archive.SearchRegistration
			}
			results[index], errs[index] = search(s.store, w.id)
		}
	}, func() {
		s.lookups.searchTaskCount--
		for index, w := range searches {
			s.finishSearch(w, results[index], errs[index])
		}
	})
}

// takeBatch removes and returns the first maxLookupBatch lookups that a client still awaits. One lookup answers
// all watches of its block, so running the others would read the block once per order.
func takeBatch[T interface{ hasEnded() bool }](queue *[]T) (batch []T) {
	count := 0
	for ; count < len(*queue) && len(batch) < maxLookupBatch; count++ {
		if lookup := (*queue)[count]; !lookup.hasEnded() {
			batch = append(batch, lookup)
		}
	}
	clear((*queue)[:count])
	*queue = (*queue)[count:]
	return batch
}

func (s *Set) finishHeightLookup(lookup heightLookup) {
	if lookup.err == nil {
		s.resolveWatches(lookup.events)
		return
	}
	for _, w := range lookup.watches {
		// A client never asks again after a NotFound.
		if errors.Is(lookup.err, storagetypes.ErrPruned) && !s.isCopyingHistory() {
			s.respondWithNotFound(w, archive.SearchResult{})
		} else {
			s.failWatch(w, fmt.Errorf("read the decision at height %d: %w", lookup.height, lookup.err))
		}
	}
}

func (s *Set) finishSearch(w *watch, result archive.SearchResult, err error) {
	switch {
	case err != nil:
		s.failWatch(w, fmt.Errorf("search the archive: %w", err))
	case result.Events == nil && !result.IsCovered && s.isCopyingHistory():
		s.failWatch(w, fmt.Errorf("the history below height %d is still being copied", result.FirstHeight))
	case result.Events == nil && w.isRegistration:
		s.finishRegistrationSearch(w, result)
	case result.Events == nil:
		s.respondWithNotFound(w, result)
	default:
		s.resolveWatches(result.Events)
		// An export to this ledger itself does not end w. NotFound would deny that it has locked the inputs.
		s.failWatch(w, fmt.Errorf("order %v has expired, and its refusal is not yet recorded", w.id))
	}
}

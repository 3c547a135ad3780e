package watch

import (
	"slices"

	"github.com/tevora-clearing/tessera/receipt"
)

// A new watch sees every later commit at once. Whether an earlier block has its event is read
// from the tables afterwards, for many watches together, so that no watch waits for an execution.

// newWatch is a watch and the result of its read.
type newWatch struct {
	watch *watch
	// startHeight was committed when the watch started.
	startHeight uint64
	// eventHeight is that of the block with the event, or 0.
	eventHeight uint64
}

// prefetchDistance is how many reads overlap their cache misses.
const prefetchDistance = 64

func (s *Set) readNewWatches() {
	if len(s.newWatches) == 0 {
		return
	}
	batch := s.newWatches
	s.newWatches = make([]newWatch, 0, len(batch))
	var readTime receipt.Timestamp
	s.loop.ReadTables(func() {
		readTime = s.engine.GetReadPoint().Time
		for chunk := range slices.Chunk(batch, prefetchDistance) {
			s.readEventHeights(chunk)
		}
	}, func() {
		for _, entry := range batch {
			if !entry.watch.hasEnded() {
				s.finishNewWatch(entry, readTime)
			}
		}
	})
}

// readEventHeights reads only the immutable fields of the watches.
func (s *Set) readEventHeights(batch []newWatch) {
	for _, entry := range batch {
		if entry.watch.isRegistration {
			s.ledger.PrefetchRegistration(&entry.watch.id)
		} else {
			s.ledger.PrefetchDecision(&entry.watch.id)
		}
	}
	for index := range batch {
		if entry := &batch[index]; entry.watch.isRegistration {
			entry.eventHeight, _ = s.ledger.FindRegistration(entry.watch.id)
		} else {
			entry.eventHeight, _ = s.ledger.FindDecision(entry.watch.id)
		}
	}
}

// finishNewWatch takes the time of the block that the tables reflected. Past the deadline, that block may have pruned the record.
func (s *Set) finishNewWatch(entry newWatch, readTime receipt.Timestamp) {
	w := entry.watch
	w.isNew = false
	switch {
	case entry.eventHeight > entry.startHeight:
		// The event is yet to commit. If it is reverted, a decision of the other role may precede it.
		w.isComplete = w.isRegistration
	case entry.eventHeight > 0:
		w.isSearching = w.isRegistration
		s.lookups.addHeight(entry.eventHeight, w)
	case readTime <= w.id.Deadline():
		w.isComplete = true
	case w.isRegistration:
		s.lookups.addSearch(w)
	default:
		s.maybeExpireWatch(w)
	}
}

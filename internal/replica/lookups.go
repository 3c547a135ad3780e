package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storagetypes"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/receipt"
)

const (
	// Recent blocks answer the watches that arrive just after their decision.
	maxRecentBlocks     = 32
	maxRecentEventBytes = 4 << 20
	// maxLookupBatch bounds the heights, and the searches, of one background task.
	maxLookupBatch = 16
	// decisionHorizon is how long before its deadline a ledger can settle or export an order.
	decisionHorizon = 2 * message.MaxLifetime
)

// outcomeLookups finds the events of decisions that precede their watches.
type outcomeLookups struct {
	recent           []*blockEvents
	recentEventBytes int
	// byHeight holds the watches whose decision's height is known, in ascending order.
	byHeight []heightLookup
	// searches holds the watches whose decision, if any, only the archive has.
	searches  []*watch
	isRunning bool
}

type heightLookup struct {
	height  uint64
	watches []*watch
	events  *blockEvents
	err     error
}

type searchResult struct {
	// events is the block with the most final decision, or nil.
	events  *blockEvents
	covered bool
	// firstHeight is where the searched part of the archive starts.
	firstHeight uint64
	err         error
}

func (l *outcomeLookups) cacheBlock(events *blockEvents) {
	l.recent, l.recentEventBytes = append(l.recent, events), l.recentEventBytes+cap(events.encoded)
	for len(l.recent) > maxRecentBlocks || l.recentEventBytes > maxRecentEventBytes {
		l.recentEventBytes -= cap(l.recent[0].encoded)
		l.recent = slices.Delete(l.recent, 0, 1)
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

// startLookups answers from recent blocks, and keeps one background task reading the archive.
func (r *Replica) startLookups() {
	l := &r.lookups
	l.byHeight = slices.DeleteFunc(l.byHeight, func(lookup heightLookup) bool {
		index := slices.IndexFunc(l.recent, func(events *blockEvents) bool { return events.certified.Header.Height == lookup.height })
		if index >= 0 {
			r.resolveWatches(l.recent[index])
		}
		return index >= 0
	})
	if l.isRunning || len(l.byHeight)+len(l.searches) == 0 {
		return
	}
	l.isRunning = true
	byHeight, searches := takeFront(&l.byHeight, maxLookupBatch), takeFront(&l.searches, maxLookupBatch)
	results := make([]searchResult, len(searches))
	r.host.RunInBackground(func() {
		for index := range byHeight {
			byHeight[index].events, byHeight[index].err = readEvents(r.store, byHeight[index].height)
		}
		for index, w := range searches {
			results[index] = searchDecision(r.store, w.id)
		}
	}, func(receipt.Timestamp) {
		l.isRunning = false
		for _, lookup := range byHeight {
			r.finishHeightLookup(lookup)
		}
		for index, w := range searches {
			r.finishSearch(w, results[index])
		}
	})
}

// takeFront removes and returns up to limit elements from the front of queue.
func takeFront[T any](queue *[]T, limit int) []T {
	front := slices.Clone((*queue)[:min(len(*queue), limit)])
	clear((*queue)[:len(front)])
	*queue = (*queue)[len(front):]
	return front
}

func (r *Replica) finishHeightLookup(lookup heightLookup) {
	if lookup.err == nil {
		r.resolveWatches(lookup.events)
		return
	}
	for _, w := range lookup.watches {
		if errors.Is(lookup.err, storagetypes.ErrPruned) {
			r.respondWithNotFound(w, searchResult{})
		} else {
			r.failWatch(w, fmt.Errorf("read the decision at height %d: %w", lookup.height, lookup.err))
		}
	}
}

func (r *Replica) finishSearch(w *watch, result searchResult) {
	switch {
	case result.err != nil:
		r.failWatch(w, fmt.Errorf("search the archive: %w", result.err))
	case result.events == nil:
		r.respondWithNotFound(w, result)
	default:
		r.resolveWatches(result.events)
		// An export to this ledger itself does not end w, and can no longer settle.
		r.respondWithNotFound(w, result)
	}
}

func getEarliestDecisionTime(id receipt.OrderID) int64 {
	return int64(max(id.Deadline(), 0).Add(-decisionHorizon))
}

// searchDecision finds the decision on id in the archive. It is safe on any thread.
func searchDecision(store Store, id receipt.OrderID) (result searchResult) {
	earliest := getEarliestDecisionTime(id)
	isCovered := func() bool {
		height, time := store.FirstHeight()
		result.firstHeight = max(result.firstHeight, height)
		return height == 1 || (time > 0 && time < earliest)
	}
	// Pruning shrinks the archive during the search, and recovery extends it.
	wasCovered := isCovered()
	heights, err := store.FindHeightsSince(message.IndexKeyOfOrder(id), earliest)
	if err != nil {
		return searchResult{err: err}
	}
	highestRank := 0
	for _, height := range heights {
		events, err := readEvents(store, height)
		if err != nil {
			return searchResult{err: err}
		}
		for _, event := range events.list {
			if rank := rankDecision(event, id); rank > highestRank {
				highestRank, result.events = rank, events
			}
		}
	}
	result.covered = wasCovered && isCovered()
	return result
}

// rankDecision returns 0 if event does not decide id, 1 for a source's decision and 2 for a final one.
func rankDecision(event []byte, id receipt.OrderID) int {
	kind, eventID, isOutcome := message.PeekOutcome(event)
	isExport := message.EventKind(event[0]) == message.EventExported
	if isExport {
		eventID, _ = message.PeekExported(event)
	}
	switch {
	case eventID != id || (!isOutcome && !isExport):
		return 0
	case isExport || kind == message.EventRejected:
		return 1
	default:
		return 2
	}
}

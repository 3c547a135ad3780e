package auditor

import "github.com/tevora-clearing/tessera/label"

// maxQueuedConflicts bounds a conflictQueue.
const maxQueuedConflicts = 1 << 16

// feedPair holds the two ledgers whose feeds have reported a conflict.
type feedPair [2]label.LedgerID

// conflictQueue holds the conflicts of one author. A dishonest ledger's feed can invent any number, but is part of
// each one's pair. So the pairs share the capacity, and those whose feeds have caused the fewest investigations go first.
type conflictQueue struct {
	byFeeds     map[feedPair][]suspect
	length      int
	takenCounts map[label.LedgerID]int
	// added has a value after each addConflict.
	added chan struct{}
}

func newConflictQueue() conflictQueue {
	return conflictQueue{byFeeds: map[feedPair][]suspect{}, takenCounts: map[label.LedgerID]int{}, added: make(chan struct{}, 1)}
}

// addConflict drops the latest conflict of the largest pair if the queue is full.
func (q *conflictQueue) addConflict(conflict suspect) (dropped suspect, hasDropped bool) {
	q.byFeeds[conflict.feeds] = append(q.byFeeds[conflict.feeds], conflict)
	q.length++
	select {
	case q.added <- struct{}{}:
	default:
	}
	if q.length <= maxQueuedConflicts {
		return suspect{}, false
	}
	feeds := q.findLowestPair(func(feeds feedPair) int { return -len(q.byFeeds[feeds]) })
	conflicts := q.byFeeds[feeds]
	q.shortenList(feeds, conflicts[:len(conflicts)-1])
	return conflicts[len(conflicts)-1], true
}

func (q *conflictQueue) takeConflict() (taken suspect, found bool) {
	if q.length == 0 {
		return suspect{}, false
	}
	feeds := q.findLowestPair(func(feeds feedPair) int { return q.takenCounts[feeds[0]] + q.takenCounts[feeds[1]] })
	q.takenCounts[feeds[0]]++
	q.takenCounts[feeds[1]]++
	conflicts := q.byFeeds[feeds]
	q.shortenList(feeds, conflicts[1:])
	return conflicts[0], true
}

func (q *conflictQueue) findLowestPair(computeRank func(feedPair) int) (lowest feedPair) {
	isFirst := true
	for feeds := range q.byFeeds {
		if isFirst || computeRank(feeds) < computeRank(lowest) {
			lowest, isFirst = feeds, false
		}
	}
	return lowest
}

// shortenList replaces the conflicts of feeds by remaining, which has one fewer.
func (q *conflictQueue) shortenList(feeds feedPair, remaining []suspect) {
	q.byFeeds[feeds] = remaining
	q.length--
	if len(remaining) == 0 {
		delete(q.byFeeds, feeds)
	}
}

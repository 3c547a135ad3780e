package client

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
)

type searchSequenceKey struct{}

var lastSearchSequence atomic.Uint64

// withSearchSequence ranks the queries of a context after those of all earlier searches.
func withSearchSequence(parent context.Context) context.Context {
	return context.WithValue(parent, searchSequenceKey{}, lastSearchSequence.Add(1))
}

// searchSemaphore gives each free slot to the oldest search. If many searches shared
// a ledger's query rate equally, all could reach their timeouts with a part done.
type searchSemaphore struct {
	mutex     sync.Mutex
	freeCount int
	waiters   []*searchWaiter // by ascending sequence
}

type searchWaiter struct {
	sequence uint64
	granted  chan struct{}
}

// acquireSlot must be followed by releaseSlot unless it returns the error of ctx.
func (s *searchSemaphore) acquireSlot(ctx context.Context) error {
	sequence, _ := ctx.Value(searchSequenceKey{}).(uint64)
	waiter := &searchWaiter{sequence, make(chan struct{})}
	s.mutex.Lock()
	s.waiters = slices.Insert(s.waiters, s.findFirstWaiter(sequence+1), waiter)
	s.grantSlots()
	s.mutex.Unlock()
	select {
	case <-waiter.granted:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isClosed(waiter.granted) {
		return nil
	}
	index := s.findFirstWaiter(sequence)
	index += slices.Index(s.waiters[index:], waiter)
	s.waiters = slices.Delete(s.waiters, index, index+1)
	return ctx.Err()
}

func (s *searchSemaphore) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeCount++
	s.grantSlots()
}

// findFirstWaiter returns the index of the first waiter with at least minSequence.
func (s *searchSemaphore) findFirstWaiter(minSequence uint64) int {
	return sort.Search(len(s.waiters), func(index int) bool { return s.waiters[index].sequence >= minSequence })
}

func (s *searchSemaphore) grantSlots() {
	for ; s.freeCount > 0 && len(s.waiters) > 0; s.freeCount-- {
		close(s.waiters[0].granted)
		s.waiters = s.waiters[1:]
	}
}

package client

import (
	"math"
	"testing"
	"time"

	"github.com/tevora-clearing/tessera/api"
)

// runBacklog submits orderCount orders to a session in simulated time, and returns
// the replicas that received each tag, one element per message.
func runBacklog(t *testing.T, orderCount int, duration time.Duration, prepare func(*session), answer func(*session, *stream, uint64)) map[uint64][]*stream {
	s, receivers := newSession(&Client{}, 0), map[uint64][]*stream{}
	s.flushTimer = time.NewTimer(time.Hour) // No real flush may read the clock.
	s.now = time.Hour
	prepare(s)
	for range orderCount {
		op := &operation{ctx: t.Context(), encoded: []byte{1}}
		s.trackers.insertTracker(tracker{operation: op, tag: s.allocateTag(), startedAt: s.now})
	}
	for end := s.now + duration; s.now < end; s.now += s.pacer.getScanInterval() {
		s.pacer.addRetryBudget(retryBudgetPerScan)
		s.trackers.scanTrackers(math.MaxInt64, s.advanceTracker)
		for _, replica := range s.streams {
			var batch api.RequestBatch
			requireNoError(t, batch.UnmarshalVTUnsafe(replica.queued))
			replica.queued = nil
			for _, submit := range batch.Submits {
				receivers[submit.Tag] = append(receivers[submit.Tag], replica)
				answer(s, replica, submit.Tag)
			}
		}
	}
	return receivers
}

func TestBacklogDoesNotMultiplyLoad(t *testing.T) {
	const orderCount = 20_000
	ignore := func(*session, *stream, uint64) {}
	for name, test := range map[string]struct {
		isLeaderDown bool
		answer       func(*session, *stream, uint64)
		duration     time.Duration
		// maxMessages is the limit on the mean number of messages per order.
		maxMessages      float64
		needsAnyFollower bool
	}{
		"slow destination": {answer: (*session).handleAccepted, duration: 9 * time.Second, maxMessages: 1.2},
		"false acceptance": {answer: (*session).handleAccepted, duration: 11 * time.Second, maxMessages: 2.2, needsAnyFollower: true},
		"silent ledger":    {answer: ignore, duration: 9 * time.Second, maxMessages: 1.2},
		"leader is down":   {isLeaderDown: true, answer: ignore, duration: 2 * time.Second, maxMessages: 1.2, needsAnyFollower: true},
		"all are overloaded": {duration: 12 * time.Second, maxMessages: 13, needsAnyFollower: true, answer: func(s *session, replica *stream, tag uint64) {
			s.handleError(replica, &api.Error{Tag: tag, Code: api.ErrorCode_OVERLOADED})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			receivers := runBacklog(t, orderCount, test.duration, func(s *session) {
				if test.isLeaderDown {
					s.getLeader().err = ErrUnavailable
				}
			}, test.answer)
			messageCount := 0
			for tag := range uint64(orderCount) {
				var reached replicaSet
				for _, replica := range receivers[tag+1] {
					reached.add(replica)
					messageCount++
				}
				if reached == 0 || test.needsAnyFollower && reached == 1 {
					t.Fatalf("order %d reached only replicas %04b", tag, reached)
				}
			}
			mean := float64(messageCount) / orderCount
			t.Logf("%.2f messages per order", mean)
			if mean > test.maxMessages {
				t.Errorf("expected at most %.2f", test.maxMessages)
			}
		})
	}
}

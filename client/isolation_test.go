package client

import (
	"testing"
	"time"
)

// newDisconnectedSession returns a session in simulated time with orderCount orders that it cannot send.
func newDisconnectedSession(t testing.TB, orderCount int) *session {
	s := newSession(&Client{}, 0)
	s.flushTimer, s.now = time.NewTimer(time.Hour), time.Hour
	for _, replica := range s.streams {
		replica.err = ErrUnavailable
	}
	for range orderCount {
		s.trackers.insertTracker(tracker{operation: &operation{ctx: t.Context(), encoded: []byte{1}}, tag: s.allocateTag(), startedAt: s.now})
	}
	return s
}

func runScans(s *session, duration time.Duration) (visitCount int) {
	for end := s.now + duration; s.now < end; s.now += s.pacer.getScanInterval() {
		s.trackers.scanTrackers(s.now, func(t *tracker) {
			visitCount++
			s.advanceTracker(t)
		})
	}
	return visitCount
}

// A scan holds the session's lock, which a caller with orders for several ledgers needs too.
func TestOrderOfLedgerThatIsDownIsVisitedRarely(t *testing.T) {
	const maxVisitCount = 60
	s := newDisconnectedSession(t, 1)
	if visitCount := runScans(s, 30*time.Second); visitCount > maxVisitCount {
		t.Errorf("visitCount is %d, expected at most %d", visitCount, maxVisitCount)
	}
	s.getLeader().err = nil
	runScans(s, 1100*time.Millisecond)
	if len(s.getLeader().queued) == 0 {
		t.Error("the order was not sent after the leader had reconnected")
	}
}

func BenchmarkScansDuringOutage(b *testing.B) {
	s := newDisconnectedSession(b, 100_000)
	runScans(s, 10*time.Second)
	for b.Loop() {
		runScans(s, time.Second)
	}
}

// A replaced leader can report its new view before the other replicas have entered it.
func TestViewIsRefreshedUntilASecondReplicaConfirmsIt(t *testing.T) {
	s := newSession(&Client{}, 0)
	for responseIndex := range 2 {
		s.needsRefresh = false
		s.learnView(s.streams[0], 1)
		if !s.needsRefresh {
			t.Fatalf("response %d with a higher view caused no refresh", responseIndex)
		}
	}
}

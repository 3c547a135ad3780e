package client

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

const (
	// The delay after an error doubles from minBackoff to maxBackoff.
	minBackoff = 100 * time.Millisecond
	maxBackoff = 2 * time.Second
	// maxOverloadRetries bounds the retries to a leader that claims overload
	// before the followers are asked to enforce the request.
	maxOverloadRetries = 4
	// Scans visit an old tracker less often, because a ledger that is down leaves many.
	agePerIdleTime = 8
	maxIdleTime    = time.Second
)

func computeBackoff(errorCount int) time.Duration {
	limit := min(minBackoff<<min(errorCount, 8), maxBackoff)
	return limit/2 + rand.N(limit/2)
}

// advanceTracker ends t or sends it to the replicas that are due.
func (s *session) advanceTracker(t *tracker) {
	t.idleUntil = s.now + min((s.now-t.startedAt)/agePerIdleTime, maxIdleTime)
	switch {
	case t.completed.Load():
		s.trackers.deleteTracker(t)
	case t.ctx.Err() != nil:
		s.completeTracker(t, &outcomeResult{outcome: Outcome{Cause: s.explainDelay(t.lastError)}})
	case s.fatalError != nil:
		s.completeTracker(t, &outcomeResult{err: s.fatalError})
	case s.now < t.retryAt:
		t.idleUntil = t.retryAt
	case t.accepted.hasHonestReplica():
	case !t.broadcast:
		s.advanceUnicast(t)
	default:
		if s.now-t.startedAt > s.pacer.getBroadcastDelay() && s.pacer.spendRetryBudget() { // A replica may have dropped the entry.
			t.sent, t.startedAt = t.accepted|t.expired, s.now
		}
		s.broadcastTracker(t)
	}
}

// advanceUnicast sends t to one replica at a time. On a delay or a failure it
// asks all if the budget allows, so that a backlog cannot multiply the load.
func (s *session) advanceUnicast(t *tracker) {
	primary := s.getLeader()
	if t.isWatch {
		primary = s.getWatcher()
	}
	target, age := s.selectTarget(t, primary), s.now-t.startedAt
	switch {
	case target == nil:
	case (t.sent == 0 && target != primary || age > s.pacer.getBroadcastDelay()) && s.pacer.spendRetryBudget():
		t.startedAt = s.now
		if t.isWatch {
			t.overdueWatcher.add(primary)
		}
		s.broadcastTracker(t)
	case t.sent == 0:
		t.startedAt = s.now
		s.sendTracker(t, target)
	case age > s.pacer.getSilenceTimeout(t.isWatch) && t.accepted == 0 && !t.sent.contains(target):
		s.sendTracker(t, target) // Another replica has become the primary.
	case s.isStarved(t, target, age) && s.pacer.spendRetryBudget():
		s.broadcastTracker(t)
	case age > maxBroadcastDelay:
		t.skipped, t.startedAt = t.skipped|t.sent, s.now
		s.sendTracker(t, s.selectTarget(t, primary))
	}
}

// selectTarget returns the first usable replica from primary on that t has not
// skipped, and starts over once it has skipped all. It returns nil if none is usable.
func (s *session) selectTarget(t *tracker, primary *stream) *stream {
	for {
		for offset := range uint8(proof.ReplicaCount) {
			if replica := s.streams[(primary.id.Index+offset)%proof.ReplicaCount]; replica.canQueue() && !t.skipped.contains(replica) {
				return replica
			}
		}
		if t.skipped == 0 {
			return nil
		}
		t.skipped = 0
	}
}

// isStarved reports whether target has been silent, or has accepted much later requests than t.
func (s *session) isStarved(t *tracker, target *stream, age time.Duration) bool {
	timeout := s.pacer.getSilenceTimeout(t.isWatch)
	return age > timeout && t.accepted == 0 &&
		(s.now-target.decidedAt > timeout || !t.isWatch && target.latestAcceptedStart-t.startedAt > timeout)
}

func (s *session) broadcastTracker(t *tracker) {
	t.broadcast = true
	for _, replica := range s.streams {
		if !t.sent.contains(replica) {
			s.sendTracker(t, replica)
		}
	}
}

func (s *session) handleTrackerError(t *tracker, replica *stream, err error) {
	if !t.sent.contains(replica) {
		return // Unsolicited errors must not extend the backoff.
	}
	t.lastError = err
	isOverloaded := errors.Is(err, ErrOverloaded)
	isTransient := isOverloaded || errors.Is(err, ErrUnavailable)
	if !isTransient && isPermanent(err) {
		t.invalid.add(replica)
		if t.invalid.hasHonestReplica() {
			s.completeTracker(t, &outcomeResult{err: err})
			return
		}
	}
	if !isOverloaded || t.errorCount >= maxOverloadRetries {
		t.skipped.add(replica)
		if !t.broadcast && (!isTransient || s.pacer.spendRetryBudget()) {
			s.broadcastTracker(t)
		}
	}
	t.sent.remove(replica)
	if t.sent == 0 && isTransient {
		t.broadcast = false
	}
	if s.now >= t.retryAt {
		t.retryAt = s.now + computeBackoff(int(t.errorCount))
		t.errorCount++
	}
	t.idleUntil = t.retryAt
	if !t.broadcast {
		t.startedAt = t.retryAt
	}
}

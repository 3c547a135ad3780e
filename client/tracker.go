package client

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// The delay after an error doubles from minBackoff to maxBackoff.
	minBackoff = 100 * time.Millisecond
	maxBackoff = 2 * time.Second
	// maxOverloadRetries bounds the retries to a leader that claims overload
	// before the followers are asked to enforce the request.
	maxOverloadRetries = 4
)

// tracker follows one operation at one ledger.
type tracker struct {
	*operation
	tag uint64
	// idleUntil is the time before which no timeout is due.
	idleUntil time.Duration
	isDecider bool // this ledger's outcome is the operation's
	isWatch   bool // the request is not submitted to this ledger
	canRefuse bool // a rejection or an expiry at this ledger is final

	sent     replicaSet // have the entry, or have given a final answer
	accepted replicaSet // claim that this source has decided
	expired  replicaSet // claim that the order expired without a record
	pruned   replicaSet // claim that their archive no longer covers the order
	invalid  replicaSet // claim a permanent error

	broadcast bool
	// overdueWatcher is replaced if another replica then has the outcome first.
	overdueWatcher     replicaSet
	errorCount         int32
	lastError          error
	startedAt, retryAt time.Duration
}

func computeBackoff(errorCount int) time.Duration {
	limit := min(minBackoff<<min(errorCount, 8), maxBackoff)
	return limit/2 + rand.N(limit/2)
}

func (s *session) addTracker(added tracker) {
	s.lock()
	defer s.unlock()
	added.tag, added.startedAt = s.allocateTag(), s.now
	t := s.trackers.insertTracker(added)
	s.pacer.addRetryBudget(retryBudgetPerRequest)
	s.scheduleTick()
	if s.advanceTracker(t); t.sent != 0 && !t.broadcast {
		t.idleUntil = s.now + s.pacer.getSilenceTimeout(t.isWatch)
	}
}

// advanceTracker ends t or sends it to the replicas that are due: at first only
// to the primary, which is the leader or the watcher, and on a delay to all.
func (s *session) advanceTracker(t *tracker) {
	t.idleUntil = 0
	switch {
	case t.completed.Load():
		s.trackers.deleteTracker(t)
		return
	case t.ctx.Err() != nil:
		s.completeTracker(t, &outcomeResult{outcome: Outcome{Cause: s.explainDelay(t.lastError)}})
		return
	case s.fatalError != nil:
		s.completeTracker(t, &outcomeResult{err: s.fatalError})
		return
	case t.accepted.hasHonestReplica() || s.now < t.retryAt:
		return
	}
	primary := s.getLeader()
	if t.isWatch {
		primary = s.getWatcher()
	}
	age := s.now - t.startedAt
	switch isOverdue := age > s.pacer.getBroadcastDelay(); {
	case t.broadcast:
		if isOverdue && s.pacer.spendRetryBudget() { // A replica may have dropped the entry.
			t.sent, t.startedAt = t.accepted|t.expired, s.now
		}
	case primary.err != nil || isOverdue:
		t.broadcast, t.startedAt = true, s.now
		if t.isWatch {
			t.overdueWatcher.add(primary)
		}
	default:
		if t.sent == 0 || age > s.pacer.getSilenceTimeout(t.isWatch) && t.accepted == 0 && !t.sent.contains(primary) {
			s.sendTracker(t, primary) // It is new, or another replica has become the primary.
			return
		}
		if t.broadcast = s.isStarved(t, primary, age) && s.pacer.spendRetryBudget(); !t.broadcast {
			return
		}
	}
	for _, replica := range s.streams {
		if !t.sent.contains(replica) {
			s.sendTracker(t, replica)
		}
	}
}

// isStarved reports whether primary has been silent, or has accepted much later requests than t.
func (s *session) isStarved(t *tracker, primary *stream, age time.Duration) bool {
	timeout := s.pacer.getSilenceTimeout(t.isWatch)
	return age > timeout && t.accepted == 0 &&
		(s.now-primary.decidedAt > timeout || !t.isWatch && primary.latestAcceptedStart-t.startedAt > timeout)
}

func (s *session) sendTracker(t *tracker, replica *stream) {
	var isQueued bool
	if t.isWatch {
		// The outcome is two blocks away, so a watch can wait for other entries.
		s.watchEntry.Tag, s.watchEntry.OrderId = t.tag, t.id[:]
		isQueued = s.queueEntry(replica, &s.watchEntry, 2*s.pacer.getLinger())
	} else {
		s.submitEntry.Tag, s.submitEntry.Request = t.tag, t.encoded
		isQueued = s.queueEntry(replica, &s.submitEntry, s.pacer.getLinger())
	}
	if isQueued {
		t.sent.add(replica)
	}
}

// completeTracker deletes t, and ends its operation with result unless that has ended.
func (s *session) completeTracker(t *tracker, result *outcomeResult) {
	if t.completed.CompareAndSwap(false, true) {
		result.operation, result.outcome.OrderID = t.operation, t.id
		s.queueCallback(result)
	}
	s.trackers.deleteTracker(t)
}

func (s *session) handleOutcome(t *tracker, replica *stream, result *outcomeResult) {
	outcome, err := &result.outcome, result.err
	if err == nil && outcome.OrderID != t.id {
		err = fmt.Errorf("%w: event is of request %v, expected %v", proof.ErrInvalidProof, outcome.OrderID, t.id)
	}
	if err != nil {
		s.needsRefresh = s.needsRefresh || errors.Is(err, proof.ErrUnknownEpoch)
		s.suspect = replica
		s.handleTrackerError(t, replica, fmt.Errorf("outcome from replica %v: %w", replica.id, err))
		return
	}
	replica.decidedAt = s.now
	if t.isDecider {
		s.pacer.outcome.addSample(t.startedAt, s.now)
	}
	if t.broadcast && t.isWatch {
		watcher := s.getWatcher()
		if replica != watcher && (t.overdueWatcher.contains(watcher) || s.now-watcher.decidedAt > minSilenceTimeout) {
			s.suspect = watcher
		}
	}
	switch {
	case outcome.Status == Refused && t.canRefuse:
		s.completeTracker(t, result)
	case !t.isDecider:
		t.accepted = allReplicas
	default:
		if t.isOrder {
			if result.err = t.checkOutputs(s.ledger, outcome.Receipts); result.err != nil {
				outcome.Status, outcome.Receipts = Pending, nil
			}
			for index := range outcome.Receipts {
				s.client.faults.addTaint(&outcome.Receipts[index])
			}
		}
		s.completeTracker(t, result)
	}
}

func (s *session) handleAccepted(replica *stream, tag uint64) {
	replica.decidedAt = s.now
	if t := s.trackers.findTracker(tag); t != nil && !t.isDecider {
		t.accepted.add(replica)
		replica.latestAcceptedStart = t.startedAt
		s.pacer.acceptance.addSample(t.startedAt, s.now)
	}
}

// isCoveredBy reports whether the replica searched every block that can have the decision.
func (t *tracker) isCoveredBy(response *api.NotFound) bool {
	if response.Covered || response.FirstHeight == 0 {
		return response.Covered
	}
	if t.isDecider {
		return response.FirstHeight-1 <= t.priorDeciderHeight
	}
	return response.FirstHeight-1 <= t.priorSourceHeight
}

func (s *session) handleNotFound(replica *stream, response *api.NotFound) {
	t := s.trackers.findTracker(response.Tag)
	switch {
	case t == nil:
	case t.canRefuse && t.isCoveredBy(response):
		if t.expired.add(replica); t.expired.count() >= proof.QuorumSize {
			s.completeTracker(t, &outcomeResult{outcome: Outcome{Status: Refused, Reason: message.ReasonExpired}})
		}
	case t.isDecider:
		if t.pruned.add(replica); t.pruned.hasHonestReplica() && (t.pruned|t.expired).count() >= proof.QuorumSize {
			s.completeTracker(t, &outcomeResult{err: fmt.Errorf("%w: the archive of ledger %d does not cover order %v", ErrPruned, s.ledger, t.id)})
		}
	default:
		t.accepted.add(replica) // This source has nothing to add to the decider's answer.
	}
	if t != nil && t.operation != nil {
		t.broadcast = true
		s.advanceTracker(t)
	}
}

func (s *session) handleTrackerError(t *tracker, replica *stream, err error) {
	if !t.sent.contains(replica) {
		return // Unsolicited errors must not extend the backoff.
	}
	t.lastError, t.idleUntil = err, 0
	if isPermanent(err) {
		if t.invalid.add(replica); t.invalid.hasHonestReplica() {
			s.completeTracker(t, &outcomeResult{err: err})
			return
		}
	}
	if !errors.Is(err, ErrOverloaded) || t.errorCount >= maxOverloadRetries {
		t.broadcast = true
		s.advanceTracker(t)
	}
	t.sent.remove(replica)
	if s.now >= t.retryAt {
		t.retryAt = s.now + computeBackoff(int(t.errorCount))
		t.errorCount++
	}
	if !t.broadcast {
		t.startedAt = t.retryAt
	}
}

package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/message"
	"github.com/tevora-clearing/tessera/proof"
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
	skipped  replicaSet // have failed or timed out, and are asked last

	broadcast bool
	// overdueWatcher is replaced if another replica then has the outcome first.
	overdueWatcher     replicaSet
	errorCount         int32
	lastError          error
	startedAt, retryAt time.Duration
}

func (s *session) addTracker(added tracker) {
	s.lock()
	defer s.unlock()
	added.tag, added.startedAt = s.allocateTag(), s.now
	t := s.trackers.insertTracker(added)
	s.pacer.addRetryBudget(retryBudgetPerRequest)
	s.scheduleTick()
	s.advanceTracker(t)
	if t.sent != 0 && !t.broadcast {
		t.idleUntil = s.now + s.pacer.getSilenceTimeout(t.isWatch)
	}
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
			result.err = t.checkOutputs(s.ledger, outcome.Receipts)
			if result.err != nil {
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
		s.addLatencySample(&s.pacer.acceptance, t.startedAt)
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
		t.expired.add(replica)
		if t.expired.count() >= proof.QuorumSize {
			s.completeTracker(t, &outcomeResult{outcome: Outcome{Status: Refused, Reason: message.ReasonExpired}})
		}
	case t.isDecider:
		t.pruned.add(replica)
		if t.pruned.hasHonestReplica() && (t.pruned|t.expired).count() >= proof.QuorumSize {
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

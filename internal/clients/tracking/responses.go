package tracking

import (
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// sourceSearchDelay is how long the decider has to prove an expiry from memory,
	// before the replicas of a source are asked to search their archives.
	sourceSearchDelay = time.Second
	// sourceProofTimeout is how long a source that has shed an expired request has to prove that it never exported it.
	sourceProofTimeout = 5 * time.Second
	// prunedSourceTimeout replaces it if no quorum of the source can give that proof. Its other replicas may still find a rejection.
	prunedSourceTimeout = sourceSearchDelay + lastArchiveTimeout
	// lastArchiveTimeout is how long the last replica has to find an outcome that the others have lost.
	// It has maxBroadcastDelay if the only replica that claims the loss could be lying.
	lastArchiveTimeout = time.Second
)

// FindOperation returns the operation of tag, or nil. It does not access the operation.
func (m *Machine) FindOperation(tag uint64) *Operation {
	if t := m.trackers.findTracker(tag); t != nil {
		return t.Operation
	}
	return nil
}

// recordAnswerTime takes the replica that was the first to send the event of t.
func (m *Machine) recordAnswerTime(t *tracker, replica uint8) {
	m.replicas[replica].decidedAt = m.now
	if t.needsEvent() {
		m.Pacer.addOutcomeSample(t.startedAt, m.now)
	}
	if t.isBroadcast && t.isWatch {
		watcher := m.getAssignedWatcher(t)
		if replica != watcher && (t.overdueWatcher.Contains(watcher) || m.now-m.replicas[watcher].decidedAt > minSilenceTimeout) {
			m.SuspectReplica(watcher)
		}
	}
}

// HandleAccepted takes an entry of api.ResponseBatch.AcceptedTags.
func (m *Machine) HandleAccepted(replica uint8, tag uint64) {
	m.replicas[replica].decidedAt = m.now
	t := m.trackers.findTracker(tag)
	if t == nil || t.isDecider || t.isRegistration && t.SettledHeight == 0 {
		return
	}
	t.accepted.Add(replica)
	if t.isRegistration {
		if t.accepted.HasHonestReplica() {
			m.assumeRegistration(t)
		} else {
			m.broadcastTracker(t)
		}
		return
	}
	if t.errorCount > 0 {
		t.isShed.Store(false)
	}
	m.replicas[replica].latestAcceptedStart = t.startedAt
	m.Pacer.addDirectSample(&m.Pacer.acceptance, t.startedAt, m.now)
}

// isCoveredBy reports whether the replica searched every block that can have the decision.
func (t *tracker) isCoveredBy(response *api.NotFound) bool {
	if response.Covered || response.FirstHeight == 0 || t.isRegistration {
		return response.Covered
	}
	if t.isDecider {
		return response.FirstHeight-1 <= t.PriorDeciderHeight
	}
	return response.FirstHeight-1 <= t.PriorSourceHeight
}

func (t *tracker) isExpired() bool { return t.expired.Len() >= proof.QuorumSize }

func (t *tracker) isPruned() bool {
	return t.pruned != 0 && (t.pruned|t.expired).Len() >= proof.QuorumSize
}

// HandleNotFound takes one replica's claim that a request expired without a decision.
func (m *Machine) HandleNotFound(replica uint8, response *api.NotFound) {
	t := m.trackers.findTracker(response.Tag)
	if t == nil || t.isExpired() {
		return
	}
	wasPruned := t.isPruned()
	switch {
	case (t.needsEvent() || t.isOnlySource) && t.isCoveredBy(response):
		t.expired.Add(replica)
	case t.needsEvent():
		t.pruned.Add(replica)
	default:
		t.accepted.Add(replica) // This source has nothing to add to the decider's answer.
		t.uncovered.Add(replica)
	}
	if t.isOnlySource && t.uncovered.HasHonestReplica() {
		t.isSourcePruned.Store(true)
	}
	isShed := t.isShed.Load() && !t.isRegistration
	switch {
	case t.isExpired() && isShed && t.isOnlySource:
		m.endTracker(t, Shed)
	case t.isExpired() && (isShed || t.awaitsSource):
		t.retryAt = m.now + sourceProofTimeout
	case t.isExpired():
		m.endTracker(t, Expired)
	case t.isPruned() && t.pruned|t.expired == AllReplicas:
		m.endTracker(t, Pruned)
	case t.isPruned() && !wasPruned:
		m.broadcastTracker(t)
		t.retryAt = m.now + maxBroadcastDelay
		if t.pruned.HasHonestReplica() {
			t.retryAt = m.now + lastArchiveTimeout
		}
	default:
		if !t.needsEvent() && !t.isBroadcast && m.now >= t.ExpiresAt {
			t.retryAt = m.now + sourceSearchDelay
		}
		t.isBroadcast = true
		m.advanceTracker(t)
	}
}

// ErrorClass says what a retry can achieve.
type ErrorClass uint8

// The error classes.
const (
	// ErrorUnavailable is retried at another replica.
	ErrorUnavailable ErrorClass = iota
	// ErrorOverloaded is retried at the same replica first.
	ErrorOverloaded
	// ErrorPermanent ends the operation once an honest replica has reported it.
	ErrorPermanent
	// ErrorInvalidProof is the client's own finding about an outcome.
	ErrorInvalidProof
)

// ClassifyError returns the class of a replica's error code.
func ClassifyError(code api.ErrorCode) ErrorClass {
	switch code {
	case api.ErrorCode_OVERLOADED:
		return ErrorOverloaded
	case api.ErrorCode_INVALID, api.ErrorCode_PERMISSION_DENIED:
		return ErrorPermanent
	default:
		return ErrorUnavailable
	}
}

// HandleError takes the failure of one entry at replica.
func (m *Machine) HandleError(replica uint8, tag uint64, class ErrorClass, cause error) {
	t := m.trackers.findTracker(tag)
	if t == nil {
		return
	}
	if class == ErrorInvalidProof {
		m.SuspectReplica(replica)
	}
	if !t.sent.Contains(replica) {
		return // Unsolicited errors must not extend the backoff.
	}
	t.lastError = cause
	if class == ErrorPermanent && !t.isRegistration { // A dishonest issuer must not hide a refusal.
		t.invalid.Add(replica)
	}
	if t.invalid.HasHonestReplica() {
		m.endTracker(t, Failed)
		return
	}
	if class == ErrorOverloaded && !t.isWatch && t.isOnlySource {
		t.isShed.Store(t.accepted == 0)
	}
	m.scheduleRetry(t, replica, class)
}

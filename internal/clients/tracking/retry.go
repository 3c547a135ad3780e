package tracking

import (
	"time"

	"github.com/tevora-clearing/tessera/api"
	"github.com/tevora-clearing/tessera/proof"
)

const (
	// MaxBackoff bounds the delay after an error, which doubles from minBackoff.
	MaxBackoff = 2 * time.Second
	minBackoff = 100 * time.Millisecond
	// maxOverloadRetries bounds the retries to a leader that claims overload
	// before the followers are asked to enforce the request.
	maxOverloadRetries = 4
	// Scans visit an old tracker less often, because a ledger that is down leaves many.
	agePerIdleTime = 8
	maxIdleTime    = time.Second
	// Within expiryLeadTime of the deadline, all replicas of the decider and the issuers watch an overdue order.
	// A watch that starts before the deadline proves the expiry without an archive search.
	expiryLeadTime = 2 * time.Second
	// A replica ends the watch of a decision at its deadline. An abandoned one is canceled if that is over minCanceledLifetime away.
	minCanceledLifetime = 30 * time.Second
	// bytesPerRetryToken makes a large request cost more of the retry budget.
	bytesPerRetryToken = 2 << 10
)

// ComputeBackoff returns the delay after errorCount earlier errors. jitter is from 0 to 1.
func ComputeBackoff(errorCount int, jitter float64) time.Duration {
	limit := min(minBackoff<<min(errorCount, 8), MaxBackoff)
	return time.Duration(float64(limit/2) * (1 + jitter))
}

// advanceTracker ends t or sends it to the replicas that are due.
func (m *Machine) advanceTracker(t *tracker) {
	age := m.now - t.startedAt
	t.idleUntil = m.now + min(age/agePerIdleTime, maxIdleTime)
	switch {
	case t.isCompleted.Load():
		m.discardTracker(t)
	case t.Context.Err() != nil:
		m.endTracker(t, Canceled)
	case m.isExcluded(t):
		m.skipTracker(t)
	case m.hasOutage(t):
		m.endTracker(t, Canceled)
	case t.isExpired():
		if m.now >= t.retryAt || t.isSourcePruned.Load() && m.now >= t.retryAt-sourceProofTimeout+prunedSourceTimeout {
			m.endTracker(t, Expired)
		}
	case m.now < t.retryAt:
		t.idleUntil = t.retryAt
	case t.isPruned():
		m.endTracker(t, Pruned)
	case t.accepted.HasHonestReplica():
	case t.isBroadcast:
		isRepeated := age > m.Pacer.getBroadcastDelay() && m.spendRetryBudget(t)
		if isRepeated { // A replica may have dropped the entry.
			t.sent, t.startedAt = t.accepted|t.expired, m.now
		}
		m.broadcastTracker(t)
	case t.needsEvent() && t.isWatch && t.ExpiresAt-m.now < expiryLeadTime && age > m.Pacer.getSilenceTimeout(true):
		m.broadcastTracker(t)
	default:
		m.advanceUnicast(t)
	}
}

// maybeCancelWatch frees the memory that t holds at the replicas, which counts toward the client's quota.
// It reports false if a replica's queue is full.
func (m *Machine) maybeCancelWatch(t *tracker) (isCanceled bool) {
	isLongLived := t.isWatch && t.ExpiresAt-m.now > minCanceledLifetime
	if !t.isRegistration && !isLongLived {
		return true
	}
	t.sent &^= t.accepted | t.expired | t.pruned
	for replica := range uint8(proof.ReplicaCount) {
		switch {
		case !t.sent.Contains(replica):
		case m.host.CanSend(replica):
			m.host.SendEntry(replica, &api.Query{Tag: t.tag, Kind: api.QueryCancel, Body: t.ID[:]}, m.Pacer.GetLinger())
			t.sent.Remove(replica)
		case m.host.IsDisconnected(replica):
			t.sent.Remove(replica)
		}
	}
	return t.sent == 0
}

// advanceUnicast sends t to one replica at a time. On a delay or a failure it
// asks all if the budget allows, so that a backlog cannot multiply the load.
func (m *Machine) advanceUnicast(t *tracker) {
	primary := m.GetLeader()
	if t.isWatch {
		primary = m.selectWatcher(t)
	}
	target, found := m.selectTarget(t, primary)
	age := m.now - t.startedAt
	switch {
	case !found:
	case (t.sent == 0 && target != primary || age > m.Pacer.getBroadcastDelay()) && m.spendRetryBudget(t):
		t.startedAt = m.now
		if t.isWatch {
			t.overdueWatcher.Add(primary)
		}
		m.broadcastTracker(t)
	case t.sent == 0:
		t.startedAt = m.now
		m.sendTracker(t, target)
	case age > m.Pacer.getSilenceTimeout(t.isWatch) && t.accepted == 0 && !t.sent.Contains(target):
		m.sendTracker(t, target) // Another replica has become the primary.
	case m.isStarved(t, &m.replicas[target], age) && m.spendRetryBudget(t):
		m.broadcastTracker(t)
	case age > maxBroadcastDelay:
		t.skipped, t.startedAt = t.skipped|t.sent, m.now
		target, _ = m.selectTarget(t, primary)
		m.sendTracker(t, target)
	}
}

func (m *Machine) spendRetryBudget(t *tracker) bool {
	cost := 1
	if !t.isWatch {
		cost = min(1+len(t.Encoded)/bytesPerRetryToken, maxRetryBudget/4)
	}
	return m.Pacer.spendRetryBudget(float64(cost))
}

// selectTarget returns the first usable replica from primary on that t has not
// skipped, and starts over once it has skipped all.
func (m *Machine) selectTarget(t *tracker, primary uint8) (replica uint8, found bool) {
	for {
		for offset := range uint8(proof.ReplicaCount) {
			replica = (primary + offset) % proof.ReplicaCount
			if m.host.CanSend(replica) && !t.skipped.Contains(replica) {
				return replica, true
			}
		}
		if t.skipped == 0 {
			return 0, false
		}
		t.skipped = 0
	}
}

// isStarved reports whether target has been silent, or has accepted much later requests than t.
func (m *Machine) isStarved(t *tracker, target *replicaState, age time.Duration) bool {
	timeout := m.Pacer.getSilenceTimeout(t.isWatch)
	return age > timeout && t.accepted == 0 &&
		(m.now-target.decidedAt > timeout || !t.isWatch && target.latestAcceptedStart-t.startedAt > timeout)
}

func (m *Machine) broadcastTracker(t *tracker) {
	t.isBroadcast = true
	for replica := range uint8(proof.ReplicaCount) {
		if !t.sent.Contains(replica) {
			m.sendTracker(t, replica)
		}
	}
}

func (m *Machine) sendTracker(t *tracker, replica uint8) {
	if !m.host.CanSend(replica) {
		return
	}
	t.sent.Add(replica)
	m.replicas[replica].hasWatches = m.replicas[replica].hasWatches || t.isWatch
	// Past the deadline, a repeated submission would only cost a signature check.
	if t.isWatch || m.now >= t.ExpiresAt && (t.submitted.Contains(replica) || t.expired != 0) {
		m.host.SendEntry(replica, m.buildWatch(t), m.Pacer.getWatchLinger())
		return
	}
	t.submitted.Add(replica)
	m.submitEntry.Tag, m.submitEntry.Request = t.tag, t.Encoded
	if abbreviated := t.Abbreviations[m.ledger]; abbreviated != nil {
		m.submitEntry.Request = abbreviated
	}
	m.host.SendEntry(replica, &m.submitEntry, m.Pacer.GetLinger())
}

// buildWatch returns an entry that is valid until the next call.
func (m *Machine) buildWatch(t *tracker) *api.Watch {
	entry := &m.watchEntry
	entry.Tag, entry.OrderId, entry.IsRegistration = t.tag, t.ID[:], t.isRegistration
	entry.Destination, entry.Issuers, entry.SettledHeight = 0, nil, 0
	if t.isRegistration {
		entry.Destination, entry.SettledHeight = uint32(t.Destination), t.SettledHeight
		if t.Issuers.Len() > 1 {
			m.encodedIssuers = t.Issuers.AppendTo(m.encodedIssuers[:0])
			entry.Issuers = m.encodedIssuers
		}
	}
	return entry
}

func (m *Machine) scheduleRetry(t *tracker, replica uint8, class ErrorClass) {
	isTransient := class == ErrorOverloaded || class == ErrorUnavailable
	if class != ErrorOverloaded || t.errorCount >= maxOverloadRetries {
		t.skipped.Add(replica)
		startsBroadcast := !t.isBroadcast && (!isTransient || m.spendRetryBudget(t))
		if startsBroadcast {
			m.broadcastTracker(t)
		}
	}
	t.sent.Remove(replica)
	if t.sent == 0 && isTransient {
		t.isBroadcast = false
	}
	if m.now >= t.retryAt {
		t.retryAt = m.now + ComputeBackoff(int(t.errorCount), m.random.Float64())
		t.errorCount++
	}
	t.idleUntil = t.retryAt
	if !t.isBroadcast {
		t.startedAt = t.retryAt
	}
}

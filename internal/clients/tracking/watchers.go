package tracking

import (
	"time"

	"github.com/tevora-clearing/tessera/proof"
)

const (
	// Two followers take turns at the watches of tagsPerWatcher consecutive tags. The outcomes
	// of a busy ledger would otherwise load one follower's event loop more than the leader's.
	tagsPerWatcher = 1024
	// A slow follower does not delay its ledger, but it delays every outcome that it
	// sends, and the timeouts adapt to that. So a few watches go to all followers.
	minWatchesPerSample = 8
	minSampleInterval   = 500 * time.Millisecond
	// maxWatcherLag is how long after the other two a follower may answer.
	maxWatcherLag = 25 * time.Millisecond
)

// GetWatcher returns a follower, which has more time than the leader to prove outcomes.
func (m *Machine) GetWatcher() uint8 { return m.listWatchers()[0] }

// listWatchers returns two followers other than the spare.
func (m *Machine) listWatchers() [2]uint8 {
	first, second, third := proof.LeaderIndex(m.view+1), proof.LeaderIndex(m.view+2), proof.LeaderIndex(m.view+3)
	switch m.GetSpare() {
	case first:
		first, second = second, third
	case second:
		second = third
	}
	return [2]uint8{first, second}
}

// selectWatcher prefers a replica that already has the watch of t, unless that is the spare.
func (m *Machine) selectWatcher(t *tracker) uint8 {
	watching := t.sent
	watching.Remove(m.GetSpare())
	if watching != 0 {
		return watching.First()
	}
	return m.getAssignedWatcher(t)
}

func (m *Machine) getAssignedWatcher(t *tracker) uint8 {
	return m.listWatchers()[t.tag/tagsPerWatcher%2]
}

// maybeMoveWatches repeats the watches that only the spare has, if it is silent while another replica responds. Their own
// timeouts are several times the latency, by when the outcomes of a busy ledger would need a search of the archive.
func (m *Machine) maybeMoveWatches() {
	spare := m.GetSpare()
	state := &m.replicas[spare]
	if !state.hasWatches || m.now-state.respondedAt <= minSilenceTimeout {
		return
	}
	state.hasWatches = false
	m.scanTrackers(maxTime, func(t *tracker) {
		if t.isWatch && t.sent == 1<<spare && t.accepted|t.expired|t.pruned == 0 {
			m.sendTracker(t, m.selectWatcher(t))
		}
	})
}

type watcherSample struct {
	watchCount int // since sentAt
	sentAt     time.Duration
	tag        uint64
	// awaited has the followers that have neither answered nor been judged.
	awaited ReplicaSet
	// answeredAt is when the second had the outcome, or 0.
	answeredAt time.Duration
}

func (m *Machine) maybeSampleWatch(t *tracker) {
	m.maybeSuspectWatcher()
	m.sample.watchCount++
	if m.sample.watchCount < minWatchesPerSample || m.now-m.sample.sentAt < minSampleInterval {
		return
	}
	m.sample = watcherSample{sentAt: m.now, tag: t.tag, awaited: AllReplicas}
	m.sample.awaited.Remove(m.GetLeader())
	for replica := range uint8(proof.ReplicaCount) {
		if (m.sample.awaited &^ t.sent).Contains(replica) {
			m.sendTracker(t, replica)
		}
	}
}

func (m *Machine) recordSampleOutcome(replica uint8) {
	m.maybeSuspectWatcher()
	m.sample.awaited.Remove(replica)
	if m.sample.awaited.Len() == 1 && m.sample.answeredAt == 0 {
		m.sample.answeredAt = m.now
	}
}

func (m *Machine) maybeSuspectWatcher() {
	if sample := &m.sample; sample.awaited != 0 && sample.answeredAt != 0 && m.now-sample.answeredAt > maxWatcherLag {
		m.suspect, m.suspectedAt, sample.awaited = sample.awaited.First(), m.now, 0
	}
}
